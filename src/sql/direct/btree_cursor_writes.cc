#include <cstring>

#include "sql/direct/btree_cursor.h"
#include "sql/direct/overflow_chain.h"

namespace quorate::sql::direct {

void BtreeCursor::put_row(int64_t rowid, Bytes record) {
  if (state_ == State::kOnEntry ? get_rowid() != rowid : state_ != State::kInGap || rowid_ != rowid)
    find_rowid(rowid);
  rowid_ = rowid;
  put_record(record);
}

void BtreeCursor::put_key(std::span<const Datum> key, Bytes record, bool reuses_search) {
  if (state_ == State::kOnEntry ? compare_key(key) != 0 : state_ != State::kInGap || !reuses_search)
    find_key(key);
  put_record(record);
}

void BtreeCursor::append_key(std::span<const Datum> key, Bytes record) {
  search_index(key, /*tie_order=*/-1);
  put_record(record);
}

void BtreeCursor::put_record(Bytes record) {
  if (state_ == State::kOnEntry) free_overflow_chain(*path_.pages, get_payload());
  uint8_t body[kPageBytes];
  uint8_t* end = write_varint(body, record.size());
  if (is_table()) end = write_varint(end, rowid_);
  const size_t local_size = count_local_bytes(record.size(), is_table());
  end = std::copy_n(record.data(), local_size, end);
  if (local_size < record.size()) {
    boost::endian::store_big_u32(end, write_overflow_chain(*path_.pages, record.subspan(local_size)));
    end += kPageNumberBytes;
  }
  if (put_cell({body, end})) return;
  if (!is_table()) remember_record(record);
  state_ = State::kSaved;
}

bool BtreeCursor::put_cell(Bytes body) {
  BtreePath::Level& level = path_.get_last();
  Cell cell{body};
  if (std::exchange(state_, State::kOnEntry) == State::kOnEntry) {
    const Cell old_cell = get_cell(level.page, level.index);
    if (old_cell.body.size() == body.size()) {
      const size_t offset = old_cell.body.data() - level.page;
      std::memcpy(path_.edit_level(level) + offset, body.data(), body.size());
      return true;
    }
    cell.child = old_cell.child;
    remove_cell(path_.edit_level(level), level.index);
  }
  if (!has_gap_for(level.page, cell)) {
    insert_and_balance(path_, cell);
    return false;
  }
  insert_cell(path_.edit_level(level), level.index, cell);
  return true;
}

void BtreeCursor::erase_entry() {
  const Payload payload = get_payload();
  free_overflow_chain(*path_.pages, payload);  // The pages stay readable until the statement ends.
  if (!is_leaf(path_.get_last().page)) return erase_interior_entry();
  const BtreePath::Level& level = path_.get_last();
  const size_t cell_bytes = count_cell_bytes(get_cell(level.page, level.index), get_page_type(level.page));
  if (path_.depth != 0 && is_underfull_without(level.page, cell_bytes)) remember_entry();
  state_ = remove_leaf_cell() ? State::kAfterErase : State::kSaved;
}

bool BtreeCursor::remove_leaf_cell() {
  BtreePath::Level& level = path_.get_last();
  remove_cell(path_.edit_level(level), level.index);
  if (path_.depth == 0 || !is_underfull_without(level.page, 0)) return true;
  balance_underfull_page(path_);
  return false;
}

// The entry's predecessor leaves its leaf, and then replaces the entry, which balancing may have moved.
void BtreeCursor::erase_interior_entry() {
  remember_entry();
  descend_to_edge(/*is_rightmost=*/true);
  BtreePath::Level& leaf = path_.get_last();
  const Bytes predecessor = get_cell(leaf.page, --leaf.index).body;
  const std::vector<uint8_t> body(predecessor.begin(), predecessor.end());
  remove_leaf_cell();
  find_remembered_entry(/*compares_all_fields=*/true);
  if (state_ != State::kOnEntry) fall_back("malformed page");
  put_cell(body);
  state_ = State::kSaved;
}

}  // namespace quorate::sql::direct
