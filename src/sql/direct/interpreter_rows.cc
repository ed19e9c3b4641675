#include "sql/direct/interpreter.h"

namespace quorate::sql::direct {
namespace {

// An undo would need more copies of pages than they are worth.
constexpr size_t kMaxSavedPageCount = 64;
// Of all ephemeral tables and sorters. SQLite can move larger ones to files.
constexpr size_t kMaxTemporaryPageCount = 64;
// SQLite's merge sort is faster for more rows.
constexpr uint64_t kMaxSortedRowCount = 64;

// Reads the field of a Column instruction. `reader` is at `next_index`, which is not above that. Returns
// false if the field needs more of the record's bytes.
[[gnu::always_inline]] inline bool try_read_field(RecordReader& reader, int& next_index,
                                                  const Instruction& instruction, Datum& output) {
  if (!reader.has_whole_header()) return false;
  for (; next_index < instruction.p2 && !reader.is_at_end(); ++next_index) reader.skip_field();
  if (reader.is_at_end()) {
    output = instruction.constant;  // The default of a column that was added after the row.
    return true;
  }
  ++next_index;
  return reader.try_read_field(output);
}

}  // namespace

Interpreter::Cursor& Interpreter::start_move(int index) {
  count_work();
  Cursor& cursor = cursors_[index];
  cursor.has_null_row = false;
  cursor.forget_row();
  return cursor;
}

BtreeCursor& Interpreter::finish_deferred_seek(Cursor& cursor) {
  if (cursor.deferred_rowid && !cursor.tree.find_rowid(*std::exchange(cursor.deferred_rowid, std::nullopt)))
    fall_back("index and table differ");
  return cursor.tree;
}

std::span<const Datum> Interpreter::get_key(const Cursor& cursor, int first_register, int count,
                                            int record_register) {
  if (count != 0) return {registers_ + first_register, static_cast<size_t>(count)};
  if (registers_[record_register].type != DatumType::kBlob) fall_back("malformed record");
  unpack_record(get_record_bytes(registers_[record_register]), workspace_.fields,
                cursor.tree.get_order().record_key_field_count);
  return workspace_.fields;
}

bool Interpreter::seek_bound(const Instruction& instruction) {
  BtreeCursor& tree = start_move(instruction.p1).tree;
  if (tree.is_table()) {
    if (registers_[instruction.p3].is_null()) return true;
    get_integer(registers_[instruction.p3]);
  }
  return !tree.seek_bound(get_key(cursors_[instruction.p1], instruction.p3, instruction.count, 0),
                          (instruction.flags & kIsForward) != 0, (instruction.flags & kIsInclusive) != 0);
}

bool Interpreter::seek_rowid(const Instruction& instruction) {
  if (registers_[instruction.p3].is_null()) return true;
  const int64_t rowid = get_integer(registers_[instruction.p3]);
  if (start_move(instruction.p1).tree.find_rowid(rowid)) return false;
  if (instruction.p2 == 0) fall_back("index and table differ");
  return true;
}

bool Interpreter::seek_key(const Instruction& instruction) {
  Cursor& cursor = start_move(instruction.p1);
  const std::span<const Datum> key =
      get_key(cursors_[instruction.p1], instruction.p3, instruction.count, instruction.p3);
  const bool is_found = cursor.tree.find_key(key);
  cursor.has_null_row = !is_found;
  if (instruction.opcode == Opcode::kFound) return is_found;
  return !is_found || (instruction.opcode == Opcode::kNoConflict &&
                       std::ranges::any_of(key.first(instruction.count), &Datum::is_null));
}

void Interpreter::read_column(const Instruction& instruction) {
  Cursor& cursor = cursors_[instruction.p1];
  Datum& output = registers_[instruction.p3];
  if (cursor.has_null_row) {
    output = {};
    return;
  }
  if (instruction.p2 < cursor.next_field_index) {
    cursor.reader = RecordReader(finish_deferred_seek(cursor).get_payload().local_bytes);
    cursor.next_field_index = 0;
    cursor.is_record_stable = !cursor.tree.is_on_written_page();
  }
  if (!try_read_field(cursor.reader, cursor.next_field_index, instruction, output)) [[unlikely]] {
    cursor.reader = RecordReader(cursor.tree.read_whole_record());
    cursor.next_field_index = 0;
    cursor.is_record_stable = false;
    if (!try_read_field(cursor.reader, cursor.next_field_index, instruction, output))
      fall_back("malformed record");
  }
  if (!cursor.is_record_stable) arena_.keep_bytes(output);
}

void Interpreter::read_pseudo_column(const Instruction& instruction) {
  const Datum& record = registers_[instruction.p1];
  if (record.type != DatumType::kBlob) fall_back("malformed record");
  RecordReader reader(get_record_bytes(record));
  int next_index = 0;
  if (!try_read_field(reader, next_index, instruction, registers_[instruction.p3]))
    fall_back("malformed record");
}

void Interpreter::read_row_data(const Instruction& instruction) {
  Cursor& cursor = cursors_[instruction.p1];
  cursor.next_field_index = Cursor::kNoField;
  const Bytes record = finish_deferred_seek(cursor).read_whole_record();
  Datum datum = make_bytes_datum(DatumType::kBlob, record.data(), record.size());
  arena_.keep_bytes(datum);
  registers_[instruction.p2] = datum;
}

void Interpreter::close_cursors(int first_index, int count) {
  for (Cursor& cursor : std::span(cursors_ + first_index, count)) {
    cursor.is_open = cursor.has_null_row = false;
    cursor.matched_field_count = 0;
    cursor.forget_row();
    cursor.tree.close_tree();
  }
}

void Interpreter::open_ephemeral_table(const Instruction& instruction) {
  Cursor& cursor = start_move(instruction.p1);
  if (!temporary_) temporary_.emplace(context_.connection.get_pages(), pages_);
  if (cursor.temporary_root == 0) cursor.temporary_root = temporary_->pages.allocate_page().first;
  cursor.tree.open_tree(temporary_->pages, cursor.temporary_root,
                        *static_cast<const KeyOrder*>(instruction.object),
                        /*is_for_write=*/false);
  clear_ephemeral_table(cursor, cursor.temporary_root);
  cursor.is_open = cursor.has_null_row = true;
  cursor.sequence_number = 0;
}

void Interpreter::open_duplicate(const Instruction& instruction) {
  Cursor& cursor = start_move(instruction.p1);
  Cursor& original = cursors_[instruction.p2];
  if (!original.is_open) fall_back("cursor lost its row");
  cursor.tree.open_tree(temporary_->pages, original.tree.get_root(), original.tree.get_order(),
                        /*is_for_write=*/false);
  cursor.is_open = cursor.has_null_row = true;
  cursor.sequence_number = 0;
  original.temporary_root = 0;  // Opening it again must not clear the duplicate's table.
}

// The table's other pages stay unused until the statement ends.
void Interpreter::clear_ephemeral_table(Cursor& cursor, PageNumber root) {
  prepare_write(cursor);
  cursor.tree.clear_position();
  build_page(temporary_->pages.edit_page(root, nullptr),
             cursor.tree.is_table() ? PageType::kTableLeaf : PageType::kIndexLeaf, {}, 0);
}

// SQLite's sorter is stable too.
void Interpreter::insert_into_sorter(const Instruction& instruction) {
  if (++sorted_row_count_ > kMaxSortedRowCount) fall_back("large sort");
  count_work();
  Cursor& cursor = cursors_[instruction.p1];
  prepare_write(cursor);
  cursor.tree.append_key(get_key(cursor, 0, 0, instruction.p2), get_record_bytes(registers_[instruction.p2]));
}

Datum Interpreter::read_index_rowid(Cursor& cursor) {
  if (cursor.has_null_row) return {};
  cursor.next_field_index = Cursor::kNoField;
  unpack_record(cursor.tree.read_whole_record(), workspace_.fields);
  if (workspace_.fields.empty() || !workspace_.fields.back().is_integer()) fall_back("malformed record");
  return workspace_.fields.back();
}

void Interpreter::prepare_write(Cursor& writer) {
  if (temporary_ && temporary_->pages.get_allocated_pages().size() > kMaxTemporaryPageCount)
    fall_back("large ephemeral table");
  if (pages_.get_saved_page_count() > kMaxSavedPageCount) fall_back("many rewritten pages");
  writer.forget_row();
  ++write_count_;
  if (!program_.has_cursors_on_one_tree) return;
  for (Cursor& cursor : std::span(cursors_, program_.cursor_count)) {
    if (&cursor == &writer || cursor.tree.get_root() != writer.tree.get_root()) continue;
    cursor.tree.save_position();
    cursor.next_field_index = Cursor::kNoField;
  }
}

void Interpreter::insert_row(const Instruction& instruction) {
  count_work();
  const int64_t rowid = get_integer(registers_[instruction.p3]);
  // An ephemeral table of rowids has NULL for its records.
  const Datum& record_datum = registers_[instruction.p2];
  const Bytes record = record_datum.has_bytes() ? get_record_bytes(record_datum) : Bytes();
  const auto* table = static_cast<const ObservedTable*>(instruction.object);
  if (table != nullptr && (instruction.flags & kIsUpdate) == 0) {
    const int64_t observed_rowid = table->layout->has_rowid ? rowid : 0;
    const std::vector<Datum>& fields = workspace_.fields;
    unpack_record(record, workspace_.fields);
    workspace_.new_values.clear();
    for (const int field_index : table->field_indexes) {
      if (field_index >= std::ssize(fields)) fall_back("malformed record");
      workspace_.new_values.push_back(field_index < 0 ? make_integer_datum(rowid) : fields[field_index]);
    }
    observe_change(
        *table, {SQLITE_INSERT, trigger_depth_, observed_rowid, observed_rowid, {}, workspace_.new_values});
  }
  if ((instruction.flags & kOnlyReportsChange) != 0) return;
  if ((instruction.flags & kCountsChange) != 0) {
    ++outcome_.change_count;
    if ((instruction.flags & kSetsLastRowid) != 0) outcome_.last_rowid = rowid;
  }
  prepare_write(cursors_[instruction.p1]);
  cursors_[instruction.p1].tree.put_row(rowid, record);
}

void Interpreter::delete_row(const Instruction& instruction) {
  Cursor& cursor = cursors_[instruction.p1];
  BtreeCursor& tree = finish_deferred_seek(cursor);
  if (const auto* table = static_cast<const ObservedTable*>(instruction.object)) {
    const bool is_update = (instruction.p2 & kIsUpdate) != 0;
    const int64_t old_rowid = tree.is_table() ? tree.get_rowid() : 0;
    const int64_t new_rowid =
        is_update && tree.is_table() ? get_integer(registers_[instruction.p3]) : old_rowid;
    if (!tree.is_table()) {
      cursor.next_field_index = Cursor::kNoField;
      unpack_record(tree.read_whole_record(), workspace_.fields, table->key_field_count);
      if (workspace_.fields.size() < table->key_field_count) fall_back("malformed record");
    }
    const bool has_old_key = !is_update && context_.rows.needs_deleted_key(*table->layout);
    if (has_old_key) {
      cursor.next_field_index = Cursor::kNoField;
      unpack_record(tree.read_whole_record(), workspace_.fields);
    }
    workspace_.old_values.clear();
    workspace_.new_values.clear();
    for (size_t index = 0; index < table->field_indexes.size(); ++index) {
      const int field_index = table->field_indexes[index];
      if (has_old_key) {
        const RowObserver::StoredColumn& column = table->layout->columns[index];
        const bool is_float = column.type.type == Type::kFloat8 || column.type.type == Type::kFloat4;
        // A record holds an integral REAL as an integer, and lacks the default of an added column.
        if (column.is_key && (is_float || field_index >= std::ssize(workspace_.fields)))
          fall_back("key of a deleted row");
        workspace_.old_values.push_back(column.is_key ? workspace_.fields[field_index] : Datum());
      }
      if (is_update)
        workspace_.new_values.push_back(field_index < 0 ? make_integer_datum(new_rowid)
                                                        : registers_[instruction.p3 + 1 + index]);
      if (tree.is_table()) continue;
      workspace_.old_values.push_back(
          std::cmp_less(field_index, table->key_field_count) ? workspace_.fields[field_index] : Datum());
    }
    observe_change(*table, {is_update ? SQLITE_UPDATE : SQLITE_DELETE, trigger_depth_, old_rowid, new_rowid,
                            workspace_.old_values, workspace_.new_values, has_old_key});
  }
  if ((instruction.p2 & kOnlyReportsChange) != 0) return;
  prepare_write(cursor);
  tree.erase_entry();
  outcome_.change_count += instruction.p2 & kCountsChange;
}

void Interpreter::insert_key(const Instruction& instruction) {
  count_work();
  outcome_.change_count += instruction.flags & kCountsChange;
  Cursor& cursor = cursors_[instruction.p1];
  prepare_write(cursor);
  cursor.tree.put_key(get_key(cursors_[instruction.p1], instruction.p3, instruction.count, instruction.p2),
                      get_record_bytes(registers_[instruction.p2]), (instruction.flags & kReusesSearch) != 0);
}

void Interpreter::delete_key(const Instruction& instruction) {
  Cursor& cursor = cursors_[instruction.p1];
  prepare_write(cursor);
  if (!cursor.tree.find_key(get_key(cursors_[instruction.p1], instruction.p2, instruction.p3, 0)))
    fall_back("index and table differ");
  cursor.tree.erase_entry();
}

void Interpreter::observe_change(const ObservedTable& table, const RowObserver::Change& change) {
  try {
    context_.rows.observe_change(*table.layout, change);
  } catch (const SqlException&) {
    fall_back("error");
  }
}

}  // namespace quorate::sql::direct
