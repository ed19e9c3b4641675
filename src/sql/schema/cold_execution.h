#pragma once

namespace quorate::sql {

// While it is set, this thread executes entries as an executor of release 0.4.0 did that had run nothing
// before: it lacks the collation of an enum until it has looked up a table or an enum.
inline thread_local bool is_execution_cold = false;

}  // namespace quorate::sql
