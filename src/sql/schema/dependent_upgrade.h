// The checks, views and triggers of release 2843095 were translated for a NUMERIC column's stored form, and
// must change with it.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Converts each inexact column of `tables` whose dependents all have a recoverable source, and translates
// those again. Returns a warning for each converted table. Takes a migration's context, and throws
// SqlException.
//
// All tables need one transaction, because a dependent's source cannot be recovered from its new translation.
std::vector<std::string> convert_columns_with_dependents(TransactionContext& context,
                                                         std::span<const std::string> tables);

}  // namespace quorate::sql
