#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// An INSERT that computes a table's new rows from its old ones. It is translated once, so it calls the
// functions that its statement saw, whenever and on whichever tables it runs.
struct RowCopy {
  // `values` are in the client's dialect, and name `source` as `table` without its schema. If `rowid_name` is
  // not empty, the rows keep their rowids.
  static RowCopy translate(TransactionContext& context, const std::string& table, const std::string& source,
                           const std::string& rowid_name, const std::vector<std::string>& columns,
                           std::span<const std::string> values);

  // For the rows of `source` that meet `condition`.
  std::string format_insert(const std::string& target, const std::string& source,
                            const std::string& condition = "1") const;
  // Runs it, and leaves triggers and foreign keys enabled.
  void copy_rows(TransactionContext& context, const std::string& target, const std::string& source,
                 const std::string& condition = "1", const Row& parameters = {}) const;

  // The translation, without the names of the two tables.
  std::string before_target;
  std::string before_source;
  std::string after_source;
  std::string rowid_name;
};

}  // namespace quorate::sql
