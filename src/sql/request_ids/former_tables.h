// Some drivers describe a statement before they send its request ID. So the retry of a committed write needs
// the columns of its tables and views, even after those have been dropped or renamed.
#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Call before a DROP or ALTER statement changes the table or the view `name`.
void retain_table_columns(TransactionContext& context, const std::string& name);

// Describes `plan` with the latest schema that it fits, if it has a request ID and there is one.
std::optional<StatementDescription> describe_former_statement(TransactionContext& context,
                                                              const StatementPlan& plan);

}  // namespace quorate::sql
