// The searches of a statement or a job, in terms of the parameters that its client sends. Both functions
// compile what they need, and throw SqlException if that fails.
#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// What a statement will probably read. A wrong prediction costs only time.
struct StatementAccesses {
  // Returns the key of its request record, or an empty string.
  std::string find_request_key(const std::string& user, std::span<const Value> parameters) const;

  std::vector<direct::SeekTemplate> seeks;
  uint32_t request_id_number = 0;  // Of the parameter that is its request ID, or 0.
};

// These set the accesses of a frequent plan. Call them after it has run, and so has been compiled.
void count_successful_job(TransactionContext& context, PlanCache& plans, ProcedurePlan& plan);
void count_successful_run(TransactionContext& context, PlanCache& plans, StatementPlan& plan,
                          const Statement& statement);

std::vector<direct::SeekTemplate> list_statement_seeks(TransactionContext& context, PlanCache& plans,
                                                       const Statement& statement);
// The parameters are the procedure's arguments.
std::vector<direct::SeekTemplate> list_procedure_seeks(TransactionContext& context, PlanCache& plans,
                                                       const std::string& procedure_name);

}  // namespace quorate::sql
