// Some drivers describe a statement before they send its request ID. So the retry of a committed write needs
// the columns of its tables and views, even after those have been dropped or renamed.
#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Call before a DROP or ALTER statement changes the table or the view `name`.
void retain_table_columns(TransactionContext& context, const std::string& name);

// Whether `error`, from the description of a statement, may mean that the schema has changed since the
// statement was valid: a name is missing, a literal does not fit its type, or no index supports it.
inline bool may_be_schema_error(const Error& error) {
  return error.sqlstate.starts_with("42") || error.sqlstate.starts_with("22") ||
         error.sqlstate.starts_with("0A") || error.sqlstate.starts_with("3F");
}

// Describes `plan` with the latest schema that it fits, if it has a request ID and there is one. `text` is
// the one from which it was made, with any search path.
std::optional<StatementDescription> describe_former_statement(TransactionContext& context,
                                                              const StatementPlan& plan,
                                                              std::string_view text);

}  // namespace quorate::sql
