#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Adds a predicate to the CREATE UNIQUE INDEX in `index_sql` that leaves out all but the first of the rows of
// `table` with equal keys. The index can then be built, and still refuses new duplicates.
std::string exempt_duplicate_rows(TransactionContext& context, const std::string& table,
                                  std::string_view index_sql);

}  // namespace quorate::sql
