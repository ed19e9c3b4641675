#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Runs `statement.step`. See steps.h. If the connection has run DDL afterwards, the caller must drop whatever
// depends on the schema.
StatementResult run_step(TransactionContext& context, StatementPlan& plan, const Statement& statement);

}  // namespace quorate::sql
