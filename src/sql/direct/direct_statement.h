#pragma once

#include "sql/direct/interpreter.h"

namespace quorate::sql::direct {

// Runs a prepared statement directly if it can, and otherwise on SQLite. For a write, that choice depends
// only on the transaction's statements, inputs and pages, so all nodes write the same pages.
class DirectStatement {
 public:
  struct Paths {
    RowSink add_row;
    // Forgets the rows that `add_row` has got.
    absl::FunctionRef<void()> discard_rows;
    // Runs the statement on SQLite, and returns the number of rows, which it passes to its argument.
    absl::FunctionRef<uint64_t(RowSink)> run_on_sqlite;
  };

  struct ParameterSource {
    // Returns null at the end.
    absl::FunctionRef<const std::vector<Value>*()> read_next;
    absl::FunctionRef<void()> rewind;
  };

  // Counts its memory in the thread's MemoryBudget. `statement` must outlive it.
  DirectStatement(TransactionContext& context, sqlite3_stmt* statement);

  // Returns the number of the result's rows. Throws as Connection::step_statement does.
  uint64_t run_statement(std::span<const Value> parameters, const Paths& paths);
  // See CompiledStatement::run_repeatedly.
  uint64_t run_repeatedly(const ParameterSource& source);

 private:
  const Program* find_program();
  // Returns nullopt after a Fallback, which it has undone.
  std::optional<uint64_t> try_run_directly(const Program& program, std::span<const Value> parameters,
                                           const Paths& paths);

  TransactionContext& context_;
  sqlite3_stmt* const statement_;
  std::unique_ptr<const Program> program_;
  int reprepare_count_ = 0;  // Of `statement_`, when it was translated.
  // A read may take either path, so it avoids the direct one for a while after that was the slower.
  int skipped_run_count_ = 0;
};

}  // namespace quorate::sql::direct
