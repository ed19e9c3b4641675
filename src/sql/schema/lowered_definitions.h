#pragma once

#include <string>
#include <vector>

#include "sql/schema/offline_transaction.h"

namespace quorate::sql {

// Translates the views and triggers again in which release 0.4.0 has inlined a function's query, or lowered
// grouping sets or DISTINCT ON, since those translations can give wrong rows. One that fails keeps its
// translation, and gets a warning.
void refresh_lowered_definitions(TransactionRunner run_transaction, std::vector<std::string>& warnings);

}  // namespace quorate::sql
