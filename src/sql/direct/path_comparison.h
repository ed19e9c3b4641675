#pragma once

#include "sql/direct/interpreter.h"

namespace quorate::sql::direct {

// Checks one direct execution against SQLite, for Mode::kCompare. Every node would share a defect of the
// direct path, so no vote can find one.
class PathComparison {
 public:
  // Construct it just before the direct execution, after Hasher::set_savepoint.
  PathComparison(TransactionContext& context, const Program& program, storage::StatementPages& pages);

  void add_direct_row(std::span<const Datum> row);

  // Runs the statement on SQLite, on a private copy of the pages as they were before. Aborts the process
  // unless the rows, the counters, the observed changes and the entries of every table and index are the
  // same, and the direct execution has left well-formed trees and lost no page.
  void check_on_sqlite(const Outcome& outcome, absl::FunctionRef<uint64_t(RowSink)> run_on_sqlite);

 private:
  void check_trees(storage::PageTransaction& sqlite_pages);
  void require(bool condition, std::string_view subject) const;

  TransactionContext& context_;
  const Program& program_;
  storage::StatementPages& pages_;
  std::vector<PageNumber> accessed_pages_;  // By either path.
  Hasher direct_rows_;
};

}  // namespace quorate::sql::direct
