// The searches of a statement or a job, in terms of the parameters that its client sends. Both functions
// compile what they need, and throw SqlException if that fails.
#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

std::vector<direct::SeekTemplate> list_statement_seeks(TransactionContext& context, PlanCache& plans,
                                                       const Statement& statement);
// The parameters are the procedure's arguments.
std::vector<direct::SeekTemplate> list_procedure_seeks(TransactionContext& context, PlanCache& plans,
                                                       const std::string& procedure_name);

}  // namespace quorate::sql
