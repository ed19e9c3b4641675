// Runs SQL on the pages of a state that no node has open.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>

#include "storage/pages/page_transaction.h"

namespace quorate::sql {

struct TransactionContext;

// Calls its argument with a transaction on the newest pages, and installs the changes that it returns. If the
// argument throws, it discards the transaction and rethrows.
using TransactionRunner =
    absl::FunctionRef<void(absl::FunctionRef<storage::PageChanges(storage::PageTransaction&)>)>;
using OfflineAction = absl::FunctionRef<void(TransactionContext&)>;

// Runs `action` as admin, inside Connection::run_as_ddl, and commits. It sees no records, and the time
// `time_us`. No log entry records it, so what it writes must not depend on any input.
void run_offline_transaction(TransactionRunner run_transaction, OfflineAction action, int64_t time_us = 0);

// Likewise, but returns the message of a SQL error or of a damaged page, and reports that damage. Throws for
// this node's own trouble, such as a full disk.
std::optional<std::string> try_offline_transaction(TransactionRunner run_transaction, OfflineAction action,
                                                   int64_t time_us = 0);

// As try_offline_transaction for each index below `action_count`, in order, but in few transactions, since
// each parses the whole schema. So `action` may run again for an index. Returns the messages by index.
std::map<size_t, std::string> try_offline_actions(TransactionRunner run_transaction, size_t action_count,
                                                  absl::FunctionRef<void(TransactionContext&, size_t)> action,
                                                  int64_t time_us = 0);

}  // namespace quorate::sql
