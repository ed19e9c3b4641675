#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Adds pg_stat_activity, pg_locks, pg_blocking_pids, pg_cancel_backend and pg_terminate_backend. They work
// only in a read on the client's node. One statement sees one collection of the cluster's activity.
void register_activity_views(TransactionContext& context);

}  // namespace quorate::sql
