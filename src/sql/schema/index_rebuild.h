// Computes index entries again, after the functions that computed them may have changed.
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

// Rebuilds the indexes that hold computed values, and changes no definition. Returns a warning for each index
// that keeps its entries, because its expression fails, its keys are no longer unique, or a page is damaged.
std::vector<std::string> rebuild_computed_indexes(TransactionRunner run_transaction);

}  // namespace quorate::sql
