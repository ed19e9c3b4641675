// Computes index entries again, after the functions that computed them may have changed.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/schema/offline_transaction.h"

namespace quorate::sql {

// Rebuilds the indexes that hold computed values, and all indexes of `tables`. Returns a warning for each
// that cannot be rebuilt, because its expression fails, its keys are no longer unique, or a page is damaged.
// If such an index holds computed values, no query uses it any more.
std::vector<std::string> rebuild_indexes(TransactionRunner run_transaction,
                                         std::span<const std::string> tables);

}  // namespace quorate::sql
