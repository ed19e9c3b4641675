#include "sql/direct/interpreter.h"

namespace quorate::sql::direct {
namespace {

constexpr int kWorkPerCall = 4;
// One instruction on SQLite costs several times as much as within a whole statement there. Only writes repay
// that.
constexpr uint64_t kMaxDelegatedCount = 256;
constexpr uint64_t kDelegatedCountPerWrite = 8;
// The results of more calls than fit are not worth keeping for a fallback.
constexpr size_t kMaxJournalBytes = 1024 * 1024;

}  // namespace

bool Interpreter::run_on_sqlite(const Instruction& instruction, std::initializer_list<RegisterRange> outputs,
                                std::initializer_list<RegisterRange> inputs, bool may_jump) {
  count_work(kWorkPerCall);
  pages_.hold_views();
  ++delegated_count_;
  if (delegated_count_ > kMaxDelegatedCount + kDelegatedCountPerWrite * write_count_)
    fall_back("many conversions");
  if (cells_ == nullptr)
    cells_ = sqlite3_create_cells(context_.connection.get_handle(), program_.register_count);
  if (cells_ == nullptr) throw std::bad_alloc();
  for (const auto& ranges : {outputs, inputs}) {
    for (const auto [first, count] : ranges) {
      for (int index = first; index < first + count; ++index)
        sqlite3_write_cell(cells_, index, &registers_[index]);
    }
  }
  const Frame& frame = program_.frames[instruction.frame_index];
  const auto address = static_cast<int>(&instruction - program_.instructions.data()) - frame.first_address;
  int has_jumped = 0;
  if (!context_.connection.is_success(sqlite3_run_instruction(program_.statement, frame.subprogram, address,
                                                              may_jump, cells_, frame.first_register,
                                                              &has_jumped)))
    fall_back("error");
  for (const auto [first, count] : outputs) {
    for (int index = first; index < first + count; ++index) {
      Datum datum;
      if (sqlite3_read_cell(cells_, index, &datum) == 0) fall_back("zeroblob");
      if (!registers_[index].has_bytes() || datum.bytes != registers_[index].bytes) arena_.keep_bytes(datum);
      registers_[index] = datum;
    }
  }
  return has_jumped != 0;
}

void Interpreter::call_function(const Instruction& instruction) {
  count_work(kWorkPerCall);
  pages_.hold_views();
  absl::InlinedVector<Value, 5> arguments;
  size_t byte_count = 0;
  for (const Datum& argument : std::span(registers_ + instruction.p2, instruction.count)) {
    byte_count += argument.size;
    if (byte_count > kMaxRecordBytes) fall_back("large value");
    arguments.push_back(copy_datum(argument));
  }
  const auto store_result = [&](const Value& value) {
    Datum result = view_value(value);
    arena_.keep_bytes(result);
    registers_[instruction.p3] = result;
  };
  Connection& connection = context_.connection;
  try {
    if (instruction.opcode != Opcode::kSessionFunction) {
      const auto call = reinterpret_cast<Value (*)(std::span<Value>)>(const_cast<void*>(instruction.object));
      return store_result(call({arguments.data(), arguments.size()}));
    }
    if (connection.get_call_journal().get_byte_count() > kMaxJournalBytes) fall_back("many calls");
    if (program_.is_write) connection.revalidate_cached_pages();  // The function may run a query.
    store_result(connection.call_and_record(instruction.object, {arguments.data(), arguments.size()}));
    QUORATE_CHECK(connection.allows_direct_access(program_.is_write));  // The function has written no page.
  } catch (const SqlException&) {
    fall_back("error");
  }
}

void Interpreter::step_aggregate(const Instruction& instruction) {
  const Datum& argument = registers_[instruction.p2];
  Datum& state = registers_[instruction.p3];
  // A sum of integers stays in its register.
  if (instruction.opcode == Opcode::kSumStep && state.type != DatumType::kOpaque) {
    if (argument.is_null()) return;
    if (state.is_null() && argument.is_integer()) state = make_integer_datum(0);
    if (state.is_integer()) {
      if (!argument.is_integer() || __builtin_add_overflow(state.integer, argument.integer, &state.integer))
        fall_back("inexact sum");
      return;
    }
  }
  run_on_sqlite(instruction, {{instruction.p3}, {instruction.p1, instruction.p1 != 0}},
                {{instruction.p2, instruction.count}});
}

void Interpreter::pause_execution() {
  context_.direct_work_count = 0;
  arena_.keep_only({registers_, static_cast<size_t>(program_.register_count)});
  max_arena_bytes_ = 2 * arena_.get_heap_bytes() + kArenaBytesBetweenPauses;
  pages_.release_views();
  context_.inputs.check_interrupt();
  for (Cursor& cursor : std::span(cursors_, program_.cursor_count)) {
    cursor.next_field_index = Cursor::kNoField;
    cursor.tree.view_pages_again();
  }
}

}  // namespace quorate::sql::direct
