#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "storage/pages/page_transaction.h"

namespace quorate::sql {

// Calls its argument with a transaction on the newest pages, and installs the changes that it returns. If the
// argument throws, it discards the transaction and rethrows.
using TransactionRunner =
    absl::FunctionRef<void(absl::FunctionRef<storage::PageChanges(storage::PageTransaction&)>)>;

// Translates the views, triggers, checks, defaults, generated columns and indexes of release 279b3df again,
// and rebuilds the indexes that hold computed values. A definition keeps its text if the dialect now refuses
// it, or if the rows contradict its new meaning. Returns a warning for each of those. Equal data gives equal
// results.
std::vector<std::string> migrate_schema(TransactionRunner run_transaction);

// Rebuilds the indexes that hold computed values, and changes no definition. Returns a warning for each index
// that keeps its entries, because its expression fails or its keys are no longer unique.
std::vector<std::string> rebuild_computed_indexes(TransactionRunner run_transaction);

}  // namespace quorate::sql
