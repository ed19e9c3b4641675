// For a replay that continues past the entries which it cannot reproduce.
#pragma once

#include "execution/replica.h"

namespace quorate::execution {

// Names the entry's work and its outcome here. `attempt` is null if the execution has failed.
std::string describe_difference(Index index, const Entry& entry, const Attempt* attempt);

// Returns an attempt that has no effect, and can be installed as the next entry.
std::unique_ptr<Attempt> make_empty_attempt(Replica& replica);

// Returns by how much `changes` change the number of pending jobs in `records`. An execution's own count
// follows the logged inputs, which show the master's jobs.
int64_t count_pending_job_delta(const RecordState& records, const RecordChanges& changes);

// Passes the pages that `attempt` has read to storage::report_suspect_pages.
void report_suspect_reads(const Attempt& attempt);

}  // namespace quorate::execution
