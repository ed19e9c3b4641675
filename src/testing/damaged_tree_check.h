// Damages the pages of a b-tree and uses it, for the fuzzer and a test. Nothing may crash or hang.
#pragma once

#include "sql/direct/btree_cursor.h"
#include "testing/test_database.h"

namespace quorate::sql::direct {

class DamagedTreeCheck {
 public:
  DamagedTreeCheck() {
    database_.run_all({"CREATE TABLE t (id BIGINT PRIMARY KEY, note TEXT)",
                       "CREATE INDEX t_by_note ON t (note)",
                       "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 120) "
                       "INSERT INTO t SELECT 2 * i, printf('%-*d', i * i * i % (CASE WHEN i % 9 = 0 THEN "
                       "6000 ELSE 900 END), i) FROM n",
                       "DELETE FROM t WHERE id IN (SELECT id FROM t WHERE id % 14 = 0)"});
  }

  // `input` chooses the damage and the operations. Returns the number of operations that threw Fallback.
  int check_input(std::string_view input) {
    input_ = input;
    storage::PageTransaction transaction(database_.store, database_.store.open_installed_snapshot(),
                                         storage::PageTransaction::Purpose::kInstall,
                                         TestDatabase::kCacheBytes);
    storage::StatementPages pages(transaction);
    const bool is_table = take_byte() % 2 == 0;
    const KeyOrder order(is_table ? std::vector<FieldOrder>() : std::vector<FieldOrder>(2), 2);
    const PageNumber root = is_table ? 4 : 5;  // Behind the catalog and its index.
    for (size_t count = take_byte() % 24; count > 0; --count) {
      const PageNumber number = take_byte() % 4 == 0 ? root : 2 + take_byte() % database_.used_page_count;
      // Headers and cell pointers are at the start of a page.
      const size_t offset = take_byte() % 2 == 0 ? take_byte() % 24 : take_word() % kPageBytes;
      try {
        uint8_t* const page = pages.edit_page(number, pages.view_page(number).contents);
        page[offset] = take_byte();
        check_page_alone(page, order);
      } catch (const storage::InvalidPageReference&) {
        continue;  // The page is free.
      }
    }
    int fallback_count = 0;
    for (int count = 0; count < 64 && !input_.empty(); ++count) {
      // An execution ends at its first Fallback.
      BtreeCursor cursor;
      cursor.open_tree(pages, root, order, /*is_for_write=*/true);
      try {
        use_cursor(cursor);
      } catch (const Fallback&) {
        ++fallback_count;
      } catch (const storage::InvalidPageReference&) {
        ++fallback_count;
      }
    }
    return fallback_count;
  }

 private:
  uint8_t take_byte() { return input_.empty() ? 0 : std::exchange(input_, input_.substr(1))[0]; }
  size_t take_word() {
    const size_t high_byte = take_byte();
    return high_byte << 8 | take_byte();
  }

  void use_cursor(BtreeCursor& cursor) {
    const int64_t rowid = take_byte();
    const std::string text =
        fmt::format("{:<{}}", rowid / 2, take_word() % (take_byte() % 8 == 0 ? 9000 : 900));
    const Datum fields[] = {make_bytes_datum(DatumType::kText, text.data(), text.size()),
                            make_integer_datum(rowid)};
    const std::span<const Datum> key = std::span(fields).subspan(cursor.is_table() ? 1 : 0);
    const uint8_t operation = take_byte() % 4;
    if (operation == 0) {
      std::vector<uint8_t> record(*bound_record_size(fields) + kRecordSlackBytes);
      const Bytes bytes(record.data(), write_record(fields, record.data()));
      return cursor.is_table() ? cursor.put_row(rowid, bytes) : cursor.put_key(key, bytes, false);
    }
    const bool is_forward = take_byte() % 2 == 0;
    std::vector<Datum> unpacked;
    bool is_on_entry = cursor.seek_bound(key, is_forward, /*is_inclusive=*/true);
    for (size_t count = take_byte() % 24; is_on_entry && count > 0; --count) {
      operation == 1 ? cursor.erase_entry() : unpack_record(cursor.read_whole_record(), unpacked);
      is_on_entry = is_forward ? cursor.move_to_next() : cursor.move_to_previous();
    }
  }

  // A sanitizer sees the bounds of a copy on the heap, but not those of a page buffer.
  void check_page_alone(const uint8_t* contents, const KeyOrder& order) {
    std::vector<uint8_t> copy(contents, contents + kPageBytes);
    uint8_t* const page = copy.data();
    const Datum fields[] = {
        take_byte() % 2 == 0 ? make_integer_datum(1) : make_bytes_datum(DatumType::kText, "17", 2),
        make_integer_datum(take_byte())};
    const auto compare_with_overflow = [](const Payload&) { return 1; };
    try {
      check_page(page, order.is_table(), /*is_root=*/true);
      if (get_cell_count(page) == 0) return;
      const size_t index = take_byte() % get_cell_count(page);
      order.is_table() ? search_table_page(page, fields[1].integer)
                       : search_index_page(page, {fields, order, compare_with_overflow}, 0);
      if (!order.is_table()) compare_cell(page, index, {fields, order, compare_with_overflow});
      count_free_bytes(page);
      const Node node(page, /*copies_page=*/true);
      remove_cell(page, index);
      if (has_gap_for(page, node.cells[0])) insert_cell(page, index, node.cells[0]);
    } catch (const Fallback&) {
      return;
    }
  }

  TestDatabase database_;
  std::string_view input_;
};

}  // namespace quorate::sql::direct
