#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Runs `statement.step`. See steps.h. If the connection has run DDL afterwards, the caller must drop whatever
// depends on the schema.
StatementResult run_step(TransactionContext& context, StatementPlan& plan, const Statement& statement);

// Call when the request ID of a `statement` with a step turns out to have a record. Throws 40001 if a load
// has its rows, since the transaction would publish those with another COPY's, or neither.
void check_repeated_step(TransactionContext& context, const Statement& statement);

}  // namespace quorate::sql
