// Failures of an execution that are this node's own, and so never a command's result.
#pragma once

#include "base/error.h"

namespace quorate::sql {

// Rethrows the current exception. NondeterministicError, bad_alloc and CorruptionError become SqlException,
// and the last is reported to storage::report_damage.
[[noreturn]] void rethrow_local_failure();

// Whether an `error` that the Executor threw stands for a lack of memory or for a temporary file, so that the
// same work can succeed here later.
bool is_resource_failure(const Error& error);

}  // namespace quorate::sql
