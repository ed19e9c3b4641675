// Runs the steps of stepped changes. See steps.h.
#pragma once

#include "sql/long_changes/steps.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Each returns the step's result.
bool run_change_step(TransactionContext& context, const BeginChange& step);
bool run_change_step(TransactionContext& context, const TakeOverChange& step);
bool run_change_step(TransactionContext& context, const AdvanceChange& step);
bool run_change_step(TransactionContext& context, const FailChange& step);
void run_change_step(TransactionContext& context, const RenewChange& step);
void run_change_step(TransactionContext& context, const AbortChange& step);

}  // namespace quorate::sql
