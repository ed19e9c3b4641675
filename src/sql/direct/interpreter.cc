#include "sql/direct/interpreter.h"

#include "sqlite/nondeterministic_error.h"

namespace quorate::sql::direct {
namespace {

// SQLite's codes of affinities. Those from kNumericAffinity on convert texts to numbers.
constexpr char kTextAffinity = 'B';
constexpr char kNumericAffinity = 'C';
constexpr char kFloatAffinity = 'E';

// False only if a numeric affinity certainly keeps `text`, as it does a date or a UUID.
bool may_be_number(std::string_view text) {
  for (bool follows_digit = false; const char character : text) {
    if (character == '\0') return true;
    if ((character == '-' || character == '+') && follows_digit) return false;
    if (character > '9' && character != 'e' && character != 'E') return false;
    follows_digit = character >= '0' && character <= '9';
  }
  return !text.empty();
}

// Only the columns of earlier releases and casts have kFloatAffinity, so SQLite applies that to every number.
[[gnu::always_inline]] inline bool is_kept_by_affinity(const Datum& datum, char affinity) {
  if (datum.is_text()) return affinity < kNumericAffinity || !may_be_number(datum.get_bytes());
  if (affinity < kTextAffinity || datum.is_null() || datum.type == DatumType::kBlob) return true;
  if (affinity == kTextAffinity || affinity == kFloatAffinity) return false;
  return datum.is_integer() || (datum.type == DatumType::kReal && datum.real != std::trunc(datum.real));
}

bool has_outcome(int outcomes, int result) {
  return (outcomes & (result < 0 ? kLess : result == 0 ? kEqual : kGreater)) != 0;
}

bool has_integer_outcome(int outcomes, int64_t left, int64_t right) {
  return (outcomes & (left < right ? kLess : left == right ? kEqual : kGreater)) != 0;
}

const KeyOrder& get_order(const Instruction& instruction) {
  return *static_cast<const KeyOrder*>(instruction.object);
}

template <typename Element>
Element* get_elements(std::vector<Element>& elements, size_t min_count) {
  if (elements.size() < min_count) elements.resize(min_count);
  return elements.data();
}

}  // namespace

Interpreter::Workspace& Interpreter::get_workspace() {
  thread_local Workspace workspace;
  QUORATE_CHECK(!workspace.is_in_use);
  return workspace;
}

Interpreter::Interpreter(TransactionContext& context, const Program& program, storage::StatementPages& pages)
    : context_(context),
      program_(program),
      pages_(pages),
      workspace_(get_workspace()),
      registers_(get_elements(workspace_.registers, program.register_count)),
      cursors_(get_elements(workspace_.cursors, program.cursor_count)),
      arena_(workspace_.first_chunk.get()) {
  workspace_.is_in_use = true;
  std::memset(static_cast<void*>(registers_), 0, program.register_count * sizeof(Datum));
}

Interpreter::~Interpreter() {
  close_cursors(0, program_.cursor_count);
  if (temporary_) {
    for (Cursor& cursor : std::span(cursors_, program_.cursor_count)) cursor.temporary_root = 0;
  }
  workspace_.is_in_use = false;
  if (cells_ == nullptr) return;
  sqlite3_destroy_cells(cells_, program_.register_count);
  context_.connection.discard_callback_exception();  // Of an unfinished aggregate, whose result nobody needs.
}

Outcome Interpreter::run_program(std::span<const Value> parameters, RowSink add_row) {
  constexpr int kWorkPerStatement = 8;
  if (parameters.size() < program_.parameter_count) fall_back("error");
  try {
    count_work(kWorkPerStatement);
    // Each other source of a SqlException has its own handler.
    call_external([&] { interpret(parameters, add_row); });
  } catch (const storage::InvalidPageReference&) {
    fall_back("malformed page");
  }
  return outcome_;
}

bool Interpreter::evaluate_comparison(const Instruction& instruction) {
  const Datum& left = registers_[instruction.p3];
  const Datum& right = registers_[instruction.p1];
  const int affinity = instruction.flags & kAffinityMask;
  const auto converts_to_number = [](const Datum& datum) {
    return datum.is_text() && may_be_number(datum.get_bytes());
  };
  if (left.is_null() || right.is_null()) {
    if ((instruction.flags & kNullsAreEqual) == 0) return (instruction.flags & kJumpsIfNull) != 0;
  } else if (affinity >= kNumericAffinity ? converts_to_number(left) || converts_to_number(right)
                                          : affinity == kTextAffinity && left.is_text() != right.is_text()) {
    return run_on_sqlite(instruction, {}, {{instruction.p1}, {instruction.p3}}, /*may_jump=*/true);
  }
  return has_outcome(instruction.count, compare_datums(left, right, get_order(instruction).fields[0]));
}

bool Interpreter::evaluate_truth(const Instruction& instruction) {
  const Datum& datum = registers_[instruction.p1];
  if (datum.is_integer()) return (datum.integer != 0) == (instruction.opcode == Opcode::kIf);
  if (datum.is_null()) return instruction.p3 != 0;
  return run_on_sqlite(instruction, {}, {{instruction.p1}}, /*may_jump=*/true);
}

void Interpreter::compute_arithmetic(const Instruction& instruction) {
  const Datum& left = registers_[instruction.p2];
  const Datum& right = registers_[instruction.p1];
  int64_t result = 0;
  if (left.is_integer() && right.is_integer() &&
      !(instruction.opcode == Opcode::kAdd ? __builtin_add_overflow(left.integer, right.integer, &result)
        : instruction.opcode == Opcode::kSubtract
            ? __builtin_sub_overflow(left.integer, right.integer, &result)
            : __builtin_mul_overflow(left.integer, right.integer, &result))) {
    registers_[instruction.p3] = make_integer_datum(result);
    return;
  }
  run_on_sqlite(instruction, {{instruction.p3}}, {{instruction.p1}, {instruction.p2}});
}

bool Interpreter::are_kept_by_affinities(const Instruction& instruction) {
  const Datum* datum = registers_ + instruction.p1;
  for (const char affinity : instruction.constant.get_bytes()) {
    if (!is_kept_by_affinity(*datum++, affinity)) return false;
  }
  return true;
}

void Interpreter::make_record(const Instruction& instruction) {
  const std::span<const Datum> fields(registers_ + instruction.p1, instruction.p2);
  const std::optional<size_t> max_size =
      are_kept_by_affinities(instruction) ? bound_record_size(fields) : std::nullopt;
  if (!max_size) {
    run_on_sqlite(instruction, {{instruction.p1, instruction.p2}, {instruction.p3}}, {});
    return;
  }
  if (*max_size > kMaxRecordBytes) fall_back("large value");
  const size_t size = write_record(fields, arena_.reserve_bytes(*max_size));
  registers_[instruction.p3] = make_bytes_datum(DatumType::kBlob, arena_.take_bytes(size), size);
}

void Interpreter::interpret(std::span<const Value> parameters, RowSink add_row) {
  using enum Opcode;
  struct TriggerCall {
    const Instruction* instruction;
    std::optional<int64_t> last_rowid;
    int64_t change_count;
  };
  const Instruction* const instructions = program_.instructions.data();
  Datum* const registers = registers_;
  TriggerCall calls[kMaxTriggerDepth];
  int64_t violation_counts[2] = {};  // Of immediate and of deferred foreign keys.
  int compare_result = 0;

  for (const Instruction* next = instructions;;) {
    const Instruction& instruction = *next++;
    const int& p1 = instruction.p1;
    const int& p2 = instruction.p2;
    const int& p3 = instruction.p3;
    const auto jump_if = [&](bool condition) {
      if (condition) next = instructions + p2;
    };
    const auto get_frame_start = [&] {
      return instructions + program_.frames[instruction.frame_index].first_address;
    };
    switch (instruction.opcode) {
      case kNoop:
        break;
      case kFail:  // A negative count marks a JoinOpen.
        fall_back(instruction.count < 0 ? "hash join" : "error");
      case kHaltIfNull:
        // This and two other opcodes come in long runs, which need one dispatch.
        for (--next; next->opcode == kHaltIfNull; ++next) {
          if (registers[next->p3].is_null()) fall_back("error");
        }
        break;
      case kHalt:
        if (violation_counts[0] != 0 || violation_counts[1] != 0) fall_back("foreign key");
        return;
      case kGoto:
        count_work();
        jump_if(true);
        break;
      case kGosub:
        registers[p1] = make_integer_datum(&instruction - get_frame_start());
        jump_if(true);
        break;
      case kReturn:
        count_work();
        if (registers[p1].is_integer()) next = get_frame_start() + registers[p1].integer + 1;
        break;
      case kInitCoroutine:
        registers[p1] = make_integer_datum(p3);
        jump_if(p2 != 0);
        break;
      case kYield:
        count_work();
        next = instructions + std::exchange(get_integer(registers[p1]), next - instructions);
        break;
      case kEndCoroutine: {
        const int64_t return_address = std::exchange(get_integer(registers[p1]), &instruction - instructions);
        next = instructions + instructions[return_address - 1].p2;
        break;
      }
      case kOnce:
        jump_if(!std::exchange(registers[p1], make_integer_datum(1)).is_null());
        break;
      case kCallTrigger:
        calls[trigger_depth_++] = {&instruction, outcome_.last_rowid, outcome_.change_count};
        std::fill_n(registers + p1, instruction.count, Datum());
        next = instructions + p3;
        break;
      case kReturnFromTrigger: {
        const TriggerCall& call = calls[--trigger_depth_];
        const Frame& frame = program_.frames[instruction.frame_index];
        close_cursors(frame.first_cursor, frame.cursor_count);
        outcome_.last_rowid = call.last_rowid;
        outcome_.change_count = call.change_count;
        next = instruction.count != 0 ? instructions + call.instruction->p2 : call.instruction + 1;
        break;
      }
      case kResetCount:
        outcome_.change_count = 0;
        break;
      case kFkCounter:
        if (instruction.count != 0) get_integer(registers[instruction.count]) += p2;
        violation_counts[p1 != 0] += p2;
        break;
      case kFkIfZero:
        jump_if(violation_counts[p1 != 0] == 0);
        break;
      case kFkCheck:
        if (violation_counts[0] != 0) fall_back("foreign key");
        break;

      case kConstant:
        registers[p2] = instruction.constant;
        break;
      case kNull:
        for (int offset = 0; offset < instruction.count; ++offset) registers[p2 + offset] = {};
        break;
      case kVariable:
        for (--next; next->opcode == kVariable; ++next) {
          registers[next->p2] = view_value(parameters[next->p1 - 1]);
          if (registers[next->p2].size > kMaxValueBytes) fall_back("large value");
        }
        break;
      case kCopy:
        for (--next; next->opcode == kCopy; ++next) registers[next->p2] = registers[next->p1];
        break;
      case kCopyRange:
        for (int offset = 0; offset <= p3; ++offset) {
          registers[p2 + offset] = registers[p1 + offset];
          if ((instruction.flags & kClearsSubtype) != 0) registers[p2 + offset].subtype = 0;
        }
        break;
      case kMove:
        for (int offset = 0; offset < p3; ++offset)
          registers[p2 + offset] = std::exchange(registers[p1 + offset], {});
        break;
      case kClearSubtype:
        registers[p1].subtype = 0;
        break;

      case kIf:
      case kIfNot:
        jump_if(evaluate_truth(instruction));
        break;
      case kIsNull:
        jump_if(registers[p1].is_null());
        break;
      case kNotNull:
        jump_if(!registers[p1].is_null());
        break;
      case kIfPos:
        if (get_integer(registers[p1]) <= 0) break;
        registers[p1].integer -= p3;
        jump_if(true);
        break;
      case kIfNotZero:
        jump_if(get_integer(registers[p1]) != 0);
        if (registers[p1].integer > 0) --registers[p1].integer;
        break;
      case kDecrJumpZero:
        if (get_integer(registers[p1]) > INT64_MIN) --registers[p1].integer;
        jump_if(registers[p1].integer == 0);
        break;
      case kAddImm:
        registers[p1].is_integer()
            ? void(__builtin_add_overflow(registers[p1].integer, p2, &registers[p1].integer))
            : void(run_on_sqlite(instruction, {{p1}}, {}));
        break;
      case kOffsetLimit: {
        int64_t limit = get_integer(registers[p1]);
        if (limit <= 0 ||
            __builtin_add_overflow(limit, std::max<int64_t>(get_integer(registers[p3]), 0), &limit))
          limit = -1;
        registers[p2] = make_integer_datum(limit);
        break;
      }
      case kMustBeInt:
        jump_if(!registers[p1].is_integer() && run_on_sqlite(instruction, {{p1}}, {}, /*may_jump=*/p2 != 0));
        break;
      case kCompareJump:
        jump_if(registers[p3].is_integer() && registers[p1].is_integer()
                    ? has_integer_outcome(instruction.count, registers[p3].integer, registers[p1].integer)
                    : evaluate_comparison(instruction));
        break;
      case kCompare:
        compare_result = 0;
        for (int offset = 0; offset < p3 && compare_result == 0; ++offset) {
          compare_result = compare_datums(registers[p1 + offset], registers[p2 + offset],
                                          get_order(instruction).fields[offset]);
        }
        break;
      case kJump:
        next = instructions + (compare_result < 0 ? p1 : compare_result == 0 ? p2 : p3);
        break;
      case kAdd:
      case kSubtract:
      case kMultiply:
        compute_arithmetic(instruction);
        break;
      case kAffinity:
        if (!are_kept_by_affinities(instruction))
          run_on_sqlite(instruction, {{p1, static_cast<int>(instruction.constant.size)}}, {});
        break;
      case kMakeRecord:
        make_record(instruction);
        break;
      case kResultRow:
        try {
          add_row({registers + p1, static_cast<size_t>(p2)});
        } catch (const SqlException&) {
          fall_back("error");
        }
        ++outcome_.row_count;
        break;

      case kUnaryOnSqlite:
        run_on_sqlite(instruction, {{p1}}, {});
        break;
      case kBinaryOnSqlite:
        run_on_sqlite(instruction, {{p1}, {p2}}, {});
        break;
      case kTernaryOnSqlite:
        run_on_sqlite(instruction, {{p1}, {p2}, {p3}}, {});
        break;
      case kLoopOnSqlite:
        jump_if(run_on_sqlite(instruction, {{p1}, {p3}}, {}, /*may_jump=*/true));
        break;

      case kCheckInteger:
        if (const int shift = 64 - instruction.flags;
            registers[p2].is_integer() && registers[p2].integer << shift >> shift == registers[p2].integer) {
          registers[p3] = make_integer_datum(registers[p2].integer);
          break;
        }
        [[fallthrough]];
      case kScalarFunction:
      case kSessionFunction:
        call_function(instruction);
        break;
      case kBuiltinFunction:
        run_on_sqlite(instruction, {{p3}}, {{p2, instruction.count}});
        break;
      case kCountStep:
        if (instruction.count == 0 || !registers[p2].is_null())
          registers[p3] = make_integer_datum(registers[p3].is_null() ? 1 : registers[p3].integer + 1);
        break;
      case kCountFinal:
        if (registers[p1].is_null()) registers[p1] = make_integer_datum(0);
        break;
      case kSumStep:
      case kAggregateStep:
        step_aggregate(instruction);
        break;
      case kSumFinal:
        if (registers[p1].type == DatumType::kOpaque) run_on_sqlite(instruction, {{p1}}, {});
        break;

      case kOpen: {
        Cursor& cursor = cursors_[p1];
        cursor.forget_row();
        if (instruction.count == 0 || !cursor.is_open ||
            cursor.tree.get_root() != static_cast<PageNumber>(p2)) {
          cursor.is_open = cursor.has_null_row = true;
          cursor.matched_field_count = 0;
        }
        cursor.tree.open_tree(pages_, p2, get_order(instruction), instruction.flags != 0);
        break;
      }
      case kClose:
        close_cursors(p1, 1);
        break;
      case kNullRow:
        start_move(p1).tree.clear_position();
        cursors_[p1].has_null_row = true;
        break;
      case kIfNotOpen:
        jump_if(!cursors_[p1].is_open || cursors_[p1].has_null_row);
        break;
      case kIfNullRow:
        if (cursors_[p1].has_null_row) registers[p3] = {};
        jump_if(cursors_[p1].has_null_row);
        break;
      case kIfEmpty:
        jump_if(cursors_[p1].tree.is_tree_empty());
        break;
      case kRewind:
      case kLast: {
        Cursor& cursor = start_move(p1);
        cursor.has_null_row =
            !(instruction.opcode == kRewind ? cursor.tree.move_to_first() : cursor.tree.move_to_last());
        jump_if(cursor.has_null_row && p2 != 0);
        break;
      }
      case kNext:
      case kPrev: {
        if (cursors_[p1].has_null_row) break;
        if (cursors_[p1].deferred_rowid) fall_back("cursor lost its row");
        Cursor& cursor = start_move(p1);
        cursor.has_null_row =
            !(instruction.opcode == kNext ? cursor.tree.move_to_next() : cursor.tree.move_to_previous());
        jump_if(!cursor.has_null_row);
        break;
      }
      case kSeekBound:
        jump_if(seek_bound(instruction));
        break;
      case kIndexBound:
        jump_if(has_outcome(instruction.flags,
                            cursors_[p1].tree.compare_key(get_key(cursors_[p1], p3, instruction.count, 0))));
        break;
      case kSeekRowid:
        jump_if(seek_rowid(instruction));
        break;
      case kFound:
      case kNotFound:
      case kNoConflict:
        jump_if(seek_key(instruction));
        break;
      case kIfNoHope:
        if (cursors_[p1].matched_field_count >= instruction.count) break;
        jump_if(seek_key(instruction));
        if (!cursors_[p1].has_null_row) cursors_[p1].matched_field_count = instruction.count;
        break;
      case kSeekHit: {
        int& count = cursors_[p1].matched_field_count;
        count = count < p2 ? p2 : std::min(count, p3);
        break;
      }
      case kDeferredSeek:
        if (Datum rowid = read_index_rowid(cursors_[p1]); !rowid.is_null())
          start_move(p3).deferred_rowid = rowid.integer;
        break;
      case kFinishSeek:
        finish_deferred_seek(cursors_[p1]);
        break;
      case kColumn:
        read_column(instruction);
        break;
      case kRowid: {
        Cursor& cursor = cursors_[p1];
        registers[p2] = cursor.has_null_row
                            ? Datum()
                            : make_integer_datum(cursor.deferred_rowid ? *cursor.deferred_rowid
                                                                       : cursor.tree.get_rowid());
        break;
      }
      case kIdxRowid:
        registers[p2] = read_index_rowid(cursors_[p1]);
        break;
      case kNewRowid:
        cursors_[p1].forget_row();
        registers[p2] = make_integer_datum(cursors_[p1].tree.find_new_rowid());
        break;
      case kInsert:
        insert_row(instruction);
        break;
      case kDelete:
        delete_row(instruction);
        break;
      case kIdxInsert:
        insert_key(instruction);
        break;
      case kIdxDelete:
        delete_key(instruction);
        break;

      case kOpenEphemeral:
        open_ephemeral_table(instruction);
        break;
      case kOpenDup:
        open_duplicate(instruction);
        break;
      case kResetSorter:
        clear_ephemeral_table(cursors_[p1], cursors_[p1].tree.get_root());
        break;
      case kSorterInsert:
        insert_into_sorter(instruction);
        break;
      case kSequence:
        registers[p2] = make_integer_datum(cursors_[p1].sequence_number++);
        break;
      case kSequenceTest:
        jump_if(cursors_[p1].sequence_number++ == 0);
        break;
      case kRowData:
        read_row_data(instruction);
        break;
      case kPseudoColumn:
        read_pseudo_column(instruction);
        break;
      default:
        __builtin_unreachable();
    }
  }
}

}  // namespace quorate::sql::direct
