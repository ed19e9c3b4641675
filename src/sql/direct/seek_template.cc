#include "sql/direct/seek_template.h"

#include "dialect/types/conversion.h"
#include "sql/direct/program.h"

namespace quorate::sql::direct {
namespace {

// Follows parameters and constants through the registers, in the order of the addresses. It ignores most
// jumps.
class SeekFinder {
 public:
  explicit SeekFinder(const Program& program)
      : program_(program),
        registers_(program.register_count),
        opens_(program.cursor_count),
        last_seek_indexes_(program.cursor_count) {}

  std::vector<SeekTemplate> find_seeks() && {
    visit_frame(0);
    return std::move(seeks_);
  }

 private:
  void visit_frame(size_t first_address) {
    const std::span<const Instruction> all(program_.instructions);
    const uint8_t frame_index = all[first_address].frame_index;
    const size_t end = frame_index + size_t{1} < program_.frames.size()
                           ? program_.frames[frame_index + 1].first_address
                           : all.size();
    // The first instruction jumps to the end, where the constant expressions are computed.
    const size_t prologue = all[first_address].opcode == Opcode::kGoto ? all[first_address].p2 : end;
    const size_t body_end = prologue > first_address + 1 ? prologue : end;
    visit_range(body_end, end);
    visit_range(first_address + 1, body_end);
  }

  void visit_range(size_t address, size_t end) {
    while (address < end) {
      const Instruction& instruction = program_.instructions[address++];
      visit_instruction(instruction);
      // A parameter is assumed not to be NULL.
      if (instruction.opcode == Opcode::kNotNull && registers_[instruction.p1])
        address = std::max<size_t>(address, instruction.p2);
    }
  }

  void visit_instruction(const Instruction& instruction) {
    using enum Opcode;
    const auto [opcode, frame_index, flags, p1, p2, p3, count, constant, object] = instruction;
    switch (opcode) {
      case kVariable:
        registers_[p2] = Operand{static_cast<uint32_t>(p1)};
        return;
      case kConstant:
        registers_[p2] = Operand{0, copy_datum(constant)};
        return;
      case kCopy:
      case kCopyRange:
        for (int offset = 0; offset <= (opcode == kCopy ? 0 : p3); ++offset)
          registers_[p2 + offset] = registers_[p1 + offset];
        return;
      case kCheckInteger:
        registers_[p3] = registers_[p2];
        return;
      case kScalarFunction:  // A conversion between types usually keeps its argument.
        registers_[p3] = (flags & kIsConversion) != 0 ? registers_[p2] : std::nullopt;
        return;
      case kNull:
        std::fill_n(registers_.begin() + p2, count, std::nullopt);
        return;
      case kMove:
        std::fill_n(registers_.begin() + p2, p3, std::nullopt);
        return;
      case kRowid:
      case kNewRowid:
      case kIdxRowid:
      case kSequence:
      case kRowData:
      case kBinaryOnSqlite:
        registers_[p2].reset();
        return;
      case kAdd:
      case kSubtract:
      case kMultiply:
      case kTernaryOnSqlite:
      case kLoopOnSqlite:
      case kBuiltinFunction:
      case kSessionFunction:
      case kMakeRecord:
      case kColumn:
      case kPseudoColumn:
        registers_[p3].reset();
        return;
      case kCallTrigger:
        return visit_frame(p3);
      case kOpen:
        opens_[p1] = &instruction;
        return;
      case kDeferredSeek:
        return add_row_seek(p1, p3);
      case kSeekRowid:
        return add_seek(p1, p3, 1, /*is_range=*/false);
      case kSeekBound:
        return add_seek(p1, p3, count, /*is_range=*/true);
      case kFound:
      case kNotFound:
      case kNoConflict:
      case kIdxInsert:
        return add_seek(p1, p3, count, /*is_range=*/false);
      case kIdxDelete:
        return add_seek(p1, p2, p3, /*is_range=*/false);
      default:
        return;
    }
  }

  void add_seek(int cursor, int first_register, int field_count, bool is_range) {
    const Instruction* const open = opens_[cursor];
    last_seek_indexes_[cursor].reset();
    if (open == nullptr) return;
    SeekTemplate seek{static_cast<PageNumber>(open->p2), *static_cast<const KeyOrder*>(open->object)};
    for (int offset = 0; offset < field_count && registers_[first_register + offset]; ++offset)
      seek.key.push_back({*registers_[first_register + offset]});
    if (seek.key.empty()) return;
    seek.is_write = open->flags != 0;
    // The last field of an index is a rowid, which seldom decides on the page.
    seek.is_range = is_range || std::ssize(seek.key) + 1 < field_count;
    const auto found = std::ranges::find_if(seeks_, [&](const SeekTemplate& other) {
      return other.root == seek.root &&
             std::ranges::equal(other.key, seek.key, [](const auto& left, const auto& right) {
               return left.operand.parameter_number == right.operand.parameter_number &&
                      left.operand.literal == right.operand.literal;
             });
    });
    last_seek_indexes_[cursor] = found - seeks_.begin();
    if (found == seeks_.end()) return seeks_.push_back(std::move(seek));
    found->is_write |= seek.is_write;
    found->is_range |= seek.is_range;
  }

  void add_row_seek(int index_cursor, int table_cursor) {
    const Instruction* const open = opens_[table_cursor];
    if (open == nullptr || !last_seek_indexes_[index_cursor]) return;
    seeks_[*last_seek_indexes_[index_cursor]].row_seek = std::make_shared<const SeekTemplate>(SeekTemplate{
        .root = static_cast<PageNumber>(open->p2), .order = *static_cast<const KeyOrder*>(open->object)});
  }

  const Program& program_;
  std::vector<std::optional<Operand>> registers_;
  std::vector<const Instruction*> opens_;                 // By cursor.
  std::vector<std::optional<size_t>> last_seek_indexes_;  // By cursor, in `seeks_`.
  std::vector<SeekTemplate> seeks_;
};

const uint8_t* get_bytes(storage::ConstPageSpan page) {
  return reinterpret_cast<const uint8_t*>(page.data());
}

// Returns the cells that start with `key`, from the first up to the second index. Throws Fallback.
std::pair<size_t, size_t> find_equal_cells(const uint8_t* page, const SeekTemplate& seek,
                                           std::span<const Value> key) {
  absl::InlinedVector<Datum, 4> fields;
  for (const Value& value : key.first(std::min(key.size(), seek.order.fields.size())))
    fields.push_back(view_value(value));
  const auto compare_with_overflow = [](const Payload&) { return 0; };
  const SearchKey search_key{fields, seek.order, compare_with_overflow};
  const size_t begin = search_index_page(page, search_key, 1).index;
  return {begin, std::max(begin, search_index_page(page, search_key, -1).index)};
}

}  // namespace

std::vector<SeekTemplate> find_seek_templates(const Program& program) {
  return SeekFinder(program).find_seeks();
}

std::vector<Value> bind_seek(const SeekTemplate& seek, std::span<const Value> parameters) {
  std::vector<Value> key;
  for (const auto& [operand, type] : seek.key) {
    if (operand.parameter_number > parameters.size()) return {};
    Value& value = key.emplace_back(operand.parameter_number == 0 ? operand.literal
                                                                  : parameters[operand.parameter_number - 1]);
    try {
      convert_value(value, type);
    } catch (const SqlException&) {
      return {};
    }
  }
  return key;
}

std::optional<ChildRange> find_child_range(storage::ConstPageSpan page, const SeekTemplate& seek,
                                           std::span<const Value> key) {
  const uint8_t* const bytes = get_bytes(page);
  if (is_leaf(bytes) || key.empty() || (seek.order.is_table() && !view_value(key[0]).is_integer()))
    return std::nullopt;
  try {
    check_page(bytes, seek.order.is_table(), /*is_root=*/false);
    const size_t child_count = get_cell_count(bytes) + 1;
    if (seek.order.is_table()) {
      const size_t index = search_table_page(bytes, view_value(key[0]).integer).index;
      return ChildRange{index, index, child_count};
    }
    const auto [first_index, last_index] = find_equal_cells(bytes, seek, key);
    return ChildRange{first_index, last_index, child_count};
  } catch (const Fallback&) {
    return std::nullopt;
  }
}

std::vector<int64_t> find_rowids(storage::ConstPageSpan page, const SeekTemplate& seek,
                                 std::span<const Value> key, size_t max_count) {
  const uint8_t* const bytes = get_bytes(page);
  std::vector<int64_t> rowids;
  std::vector<Datum> fields;
  try {
    check_page(bytes, /*is_table=*/false, /*is_root=*/false);
    const auto [begin, end] = find_equal_cells(bytes, seek, key);
    for (size_t index = begin; index < std::min(end, begin + max_count); ++index) {
      const Payload payload = get_payload(bytes, index);
      if (payload.has_overflow()) continue;
      unpack_record(payload.local_bytes, fields);
      if (!fields.empty() && fields.back().is_integer()) rowids.push_back(fields.back().integer);
    }
  } catch (const Fallback&) {
    return {};
  }
  return rowids;
}

PageNumber find_child_page(storage::ConstPageSpan page, size_t index) {
  try {
    return get_child(get_bytes(page), index);
  } catch (const Fallback&) {
    return 0;
  }
}

}  // namespace quorate::sql::direct
