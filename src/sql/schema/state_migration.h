// Brings the catalog and the definitions of an earlier release to this release's form.
#pragma once

#include <string>
#include <vector>

#include "sql/schema/offline_transaction.h"

namespace quorate::sql {

// Not idempotent: its transactions must become durable together with the new version. Returns warnings.
std::vector<std::string> migrate_stored_data(TransactionRunner run_transaction);

}  // namespace quorate::sql
