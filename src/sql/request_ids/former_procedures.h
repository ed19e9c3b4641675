// Some drivers describe a statement before they send its request ID. So the retry of a committed CALL needs
// the types of its procedure, even after that has been dropped or has got another number of parameters.
#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Call inside Connection::run_as_ddl, before the procedure `name`, if it exists, is dropped or replaced.
void retain_procedure_definition(TransactionContext& context, const std::string& name);

// Returns nothing unless `plan` is a CALL with a request ID that fits a retained definition.
std::optional<StatementDescription> describe_former_call(TransactionContext& context,
                                                         const StatementPlan& plan);

}  // namespace quorate::sql
