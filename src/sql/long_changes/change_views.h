#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Registers quorate_schema_changes and pg_stat_progress_create_index.
void register_change_views(TransactionContext& context);

}  // namespace quorate::sql
