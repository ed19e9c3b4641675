// Runs a Program without SQLite's b-tree, pager and page cache. It computes with integers and compares values
// itself, and lets SQLite's virtual machine run each instruction that would convert a value.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/check.h"
#include "sql/direct/arena.h"
#include "sql/direct/btree_cursor.h"
#include "sql/direct/program.h"
#include "sql/transaction_context.h"

namespace quorate::sql::direct {

// May throw SqlException.
using RowSink = absl::FunctionRef<void(std::span<const Datum>)>;

struct Outcome {
  uint64_t row_count = 0;  // Of the result.
  int64_t change_count = 0;
  std::optional<int64_t> last_rowid;
};

// One execution. A thread has one at a time.
class Interpreter {
 public:
  Interpreter(TransactionContext& context, const Program& program, storage::StatementPages& pages);
  Interpreter(const Interpreter&) = delete;
  ~Interpreter();

  // Reports no SQL error, but throws Fallback, so that SQLite does. Otherwise it throws as
  // Connection::step_statement does.
  Outcome run_program(std::span<const Value> parameters, RowSink add_row);
  uint64_t get_delegated_count() const { return delegated_count_; }

 private:
  struct Cursor {
    // Call when the cursor moves, or its row changes.
    void forget_row() {
      deferred_rowid.reset();
      next_field_index = kNoField;
    }

    static constexpr int kNoField = std::numeric_limits<int>::max();

    bool is_open = false;
    bool has_null_row = false;
    bool is_record_stable = false;    // The bytes of `reader` outlive changes of the tree.
    int next_field_index = kNoField;  // Of `reader`, in the current row.
    RecordReader reader;
    std::optional<int64_t> deferred_rowid;
    BtreeCursor tree;
    int64_t sequence_number = 0;
    int matched_field_count = 0;    // Of a key prefix that is known to exist. It is SQLite's seekHit.
    PageNumber temporary_root = 0;  // Of an ephemeral table that no other cursor uses.
  };
  // Holds ephemeral tables. They never reach the store.
  struct TemporaryPages {
    TemporaryPages(storage::PageTransaction& parent, storage::StatementPages& statement)
        : transaction(parent, statement) {}

    storage::PageTransaction transaction;
    storage::StatementPages pages{transaction};
  };
  struct Workspace;
  struct RegisterRange {
    int first = 0;
    int count = 1;
  };

  static Workspace& get_workspace();

  // interpreter.cc: control flow and values.
  void interpret(std::span<const Value> parameters, RowSink add_row);
  bool evaluate_comparison(const Instruction& instruction);
  bool evaluate_truth(const Instruction& instruction);
  void compute_arithmetic(const Instruction& instruction);
  // Whether the affinities in P4 leave the registers from P1 on as they are.
  bool are_kept_by_affinities(const Instruction& instruction);
  void make_record(const Instruction& instruction);

  // interpreter_calls.cc: all that runs other code.
  // Returns whether the instruction has jumped.
  bool run_on_sqlite(const Instruction& instruction, std::initializer_list<RegisterRange> outputs,
                     std::initializer_list<RegisterRange> inputs, bool may_jump = false);
  void call_function(const Instruction& instruction);
  void step_aggregate(const Instruction& instruction);
  // Every loop passes a call of this, where only registers and cursors may refer to pages and to the arena.
  void count_work(int unit_count = 1) {
    context_.direct_work_count += unit_count;
    if (context_.direct_work_count > kWorkBetweenPauses || pages_.get_view_count() > kViewsBetweenPauses ||
        arena_.get_heap_bytes() > max_arena_bytes_) [[unlikely]]
      pause_execution();
  }
  // Frees pages and values that are no longer needed, and checks for an interrupt. Has no visible effect.
  void pause_execution();

  // interpreter_rows.cc: cursors. Each that returns bool tells whether the instruction jumps.
  Cursor& start_move(int index);
  BtreeCursor& finish_deferred_seek(Cursor& cursor);
  // The key is `count` registers from `first_register` on, or if `count` is 0, the record in
  // `record_register`.
  std::span<const Datum> get_key(const Cursor& cursor, int first_register, int count, int record_register);
  void close_cursors(int first_index, int count);
  void open_ephemeral_table(const Instruction& instruction);
  void open_duplicate(const Instruction& instruction);
  void clear_ephemeral_table(Cursor& cursor, PageNumber root);
  void insert_into_sorter(const Instruction& instruction);
  void read_row_data(const Instruction& instruction);
  bool seek_bound(const Instruction& instruction);
  bool seek_rowid(const Instruction& instruction);
  bool seek_key(const Instruction& instruction);
  void read_column(const Instruction& instruction);
  void read_pseudo_column(const Instruction& instruction);
  Datum read_index_rowid(Cursor& cursor);
  void prepare_write(Cursor& writer);
  void insert_row(const Instruction& instruction);
  void delete_row(const Instruction& instruction);
  void insert_key(const Instruction& instruction);
  void delete_key(const Instruction& instruction);
  void observe_change(const ObservedTable& table, const RowObserver::Change& change);

  static constexpr int kWorkBetweenPauses = 512;
  static constexpr size_t kViewsBetweenPauses = 256;
  static constexpr size_t kArenaBytesBetweenPauses = 64 * 1024;

  TransactionContext& context_;
  const Program& program_;
  storage::StatementPages& pages_;
  Workspace& workspace_;
  Datum* const registers_;
  Cursor* const cursors_;
  Arena arena_;
  std::optional<TemporaryPages> temporary_;
  size_t max_arena_bytes_ = kArenaBytesBetweenPauses;
  void* cells_ = nullptr;  // SQLite's copies of the registers, from the first run_on_sqlite on.
  uint64_t delegated_count_ = 0;
  uint64_t write_count_ = 0;  // Of entries, in any tree.
  uint64_t sorted_row_count_ = 0;
  int trigger_depth_ = 0;
  Outcome outcome_;
};

// The memory that a thread's executions reuse.
struct Interpreter::Workspace {
  bool is_in_use = false;
  std::vector<Datum> registers;
  std::vector<Cursor> cursors;
  std::vector<Datum> fields;  // Of one record.
  std::vector<Datum> old_values;
  std::vector<Datum> new_values;
  std::unique_ptr<uint8_t[]> first_chunk =
      std::make_unique<uint8_t[]>(Arena::kChunkBytes + kRecordSlackBytes);
};

// The datum is the operand of an instruction that SQLite gives only integers.
inline int64_t& get_integer(Datum& datum) {
  if (!datum.is_integer()) fall_back("value is no integer");
  return datum.integer;
}

}  // namespace quorate::sql::direct
