// Bounds the memory of results that wait for this node's clients. A node cannot refuse to execute an entry of
// the log, so it can only discard the result.
#pragma once

#include "dialect/command.h"

namespace quorate::execution {

// Returns `result`, with a lease if it is large. If the waiting results have used up their share of
// memory_limit, returns a short error instead: 40003 for a success, and otherwise the same SQLSTATE.
// Thread-safe.
sql::CommandResult retain_result(sql::CommandResult result);

}  // namespace quorate::execution
