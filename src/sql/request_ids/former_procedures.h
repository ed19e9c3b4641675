// Some drivers describe a statement before they send its request ID. So the retry of a committed CALL needs
// the types of its procedure, even after that has been dropped or has got another number of parameters.
#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Call inside Connection::run_as_ddl, before the procedure `name`, if it exists, is dropped or replaced.
void retain_procedure_definition(TransactionContext& context, const std::string& name);

// Describes `plan`, a CALL, with the tables of `schema`, and with the current or else a retained definition
// of its procedure. Throws SqlException if it fits none.
StatementDescription describe_former_call(TransactionContext& context, const StatementPlan& plan,
                                          Schema& schema);

}  // namespace quorate::sql
