// SQLite's bytecode for one statement, in the form that the Interpreter runs. SQLite still plans the
// statement, and generates its constraint checks, index updates and triggers.
#pragma once

#include <memory>

#include "sql/direct/key_order.h"
#include "sql/row_observer.h"

namespace quorate::sql::direct {

// Each has the operands of SQLite's opcode of that name, unless a comment differs. Registers, cursors and
// addresses count from the start of the whole Program.
enum class Opcode : uint8_t {
  kNoop,
  kFail,  // A Halt with an error.
  kHalt,
  kHaltIfNull,
  kGoto,
  kGosub,  // As in SQLite, the register holds the Gosub's own address in its Frame. An Integer may load one
           // too.
  kReturn,
  kInitCoroutine,
  kYield,
  kEndCoroutine,
  kOnce,               // P1 is a register of its own.
  kCallTrigger,        // Clears `count` registers from P1 on, and jumps to P3. RAISE(IGNORE) continues at P2.
  kReturnFromTrigger,  // `count` is 1 for RAISE(IGNORE).
  kResetCount,
  kFkCounter,  // `count` is a register that counts too, or 0.
  kFkIfZero,
  kFkCheck,

  kConstant,
  kNull,  // Sets `count` registers from P2 on.
  kVariable,
  kCopy,
  kCopyRange,
  kMove,
  kClearSubtype,

  kIf,
  kIfNot,
  kIsNull,
  kNotNull,
  kIfPos,
  kIfNotZero,
  kDecrJumpZero,
  kAddImm,
  kOffsetLimit,
  kMustBeInt,
  kCompareJump,  // Eq to Ge. `count` has the outcomes that jump, and `object` is a KeyOrder of one field.
  kCompare,
  kJump,
  kAdd,
  kSubtract,
  kMultiply,
  kAffinity,
  kMakeRecord,
  kResultRow,

  // SQLite runs these, on the registers P1; P1 and P2; P1 to P3; and P1 and P3 with a jump to P2.
  kUnaryOnSqlite,
  kBinaryOnSqlite,
  kTernaryOnSqlite,
  kLoopOnSqlite,

  // Each has `count` arguments.
  kBuiltinFunction,
  kScalarFunction,   // `object` is a ScalarFunction::call. `flags` may be kIsConversion.
  kCheckInteger,     // The same for quorate_int2, quorate_int4 and quorate_int8, with their bits in `flags`.
  kSessionFunction,  // `object` is from Connection::find_function.
  kCountStep,
  kSumStep,
  kAggregateStep,  // P1 is the register of the preceding CollSeq, or 0.
  kCountFinal,
  kSumFinal,

  kOpen,  // `object` is a KeyOrder, and `flags` is 1 for OpenWrite. `count` is 1 for ReopenIdx.
  kClose,
  kNullRow,
  kIfNullRow,
  kIfNotOpen,
  kIfEmpty,
  kRewind,
  kLast,
  kNext,
  kPrev,
  kSeekBound,   // SeekGE and its siblings, with a key of `count` registers. `flags` has kIsForward and
                // kIsInclusive.
  kIndexBound,  // IdxGE and its siblings, with a key of `count` registers. `flags` has the outcomes that
                // jump.
  kSeekRowid,
  kFound,
  kNotFound,
  kNoConflict,
  kIfNoHope,
  kSeekHit,
  kDeferredSeek,
  kFinishSeek,
  kColumn,
  kRowid,
  kIdxRowid,
  kNewRowid,
  kInsert,  // `object` is an ObservedTable or null, as for kDelete.
  kDelete,
  kIdxInsert,
  kIdxDelete,

  // Ephemeral tables and sorters are b-trees in TemporaryPages.
  kOpenEphemeral,  // `object` is a KeyOrder.
  kOpenDup,        // P2 is the original cursor.
  kResetSorter,
  kSorterInsert,
  kSequence,
  kSequenceTest,
  kRowData,
  kPseudoColumn,  // Column, for the record in register P1.
};

// The outcomes of a comparison.
constexpr int kLess = 1;
constexpr int kEqual = 2;
constexpr int kGreater = 4;

constexpr int kIsForward = 1;
constexpr int kIsInclusive = 2;
constexpr int kIsConversion = 1;

// SQLite's OPFLAG_ values, and the flags of its comparisons and copies.
constexpr int kCountsChange = 0x01;
constexpr int kClearsSubtype = 0x02;
constexpr int kIsUpdate = 0x04;
constexpr int kReusesSearch = 0x10;
constexpr int kRootIsRegister = 0x10;
constexpr int kSetsLastRowid = 0x20;
constexpr int kOnlyReportsChange = 0x40;
constexpr int kIsPreformatted = 0x80;
constexpr int kJumpsIfNull = 0x10;
constexpr int kNullsAreEqual = 0x80;
constexpr int kAffinityMask = 0x47;

constexpr int kMaxTriggerDepth = 4;

struct Instruction {
  Opcode opcode = Opcode::kNoop;
  uint8_t frame_index = 0;
  uint16_t flags = 0;  // SQLite's P5.
  int p1 = 0;
  int p2 = 0;
  int p3 = 0;
  int count = 0;
  Datum constant;
  const void* object = nullptr;
};

// The main program, or one call of the subprogram of a trigger or a foreign key action.
struct Frame {
  void* subprogram = nullptr;
  int first_address = 0;
  int first_register = 0;
  int first_cursor = 0;
  int cursor_count = 0;
};

// A table whose changed rows go to the RowObserver.
struct ObservedTable {
  std::shared_ptr<const RowObserver::TableLayout> layout;
  std::vector<int> field_indexes;  // By column: in the table's record, or -1 for the rowid.
  size_t key_field_count = 0;      // Without a rowid: the first fields of the record, which hold the key.
};

struct Program {
  size_t estimate_bytes() const;

  sqlite3_stmt* statement = nullptr;
  std::vector<Instruction> instructions;
  std::vector<Frame> frames;
  std::vector<std::unique_ptr<const KeyOrder>> orders;
  std::vector<std::unique_ptr<const ObservedTable>> tables;
  int register_count = 0;
  int cursor_count = 0;
  size_t parameter_count = 0;
  bool is_write = false;
  bool has_cursors_on_one_tree = false;
};

// Returns null if `statement` has an instruction outside the subset. The result is valid until SQLite
// finalizes `statement` or prepares it again, and does not depend on whether SQLite has run it.
std::unique_ptr<const Program> translate_bytecode(Connection& connection, RowObserver& observer,
                                                  sqlite3_stmt* statement);
// The same for analysis only: each instruction outside the subset becomes kNoop.
std::unique_ptr<const Program> translate_known_instructions(Connection& connection, RowObserver& observer,
                                                            sqlite3_stmt* statement);

}  // namespace quorate::sql::direct
