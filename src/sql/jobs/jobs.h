// The life cycle of a job, as record writes.
#pragma once

#include "sql/jobs/job_record.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// The counter of job IDs.
inline constexpr std::string_view kJobSequence = "job";

// Registers enqueue, enqueue_unique, job_state, retry_job and delete_job.
void register_job_functions(TransactionContext& context);

// Registers the table-valued view quorate_jobs.
void register_job_view(TransactionContext& context);

// Takes the job out of the queue, so that no later enqueue_unique joins it. Returns nullopt if the job is
// not pending.
std::optional<Job> start_job(RecordOverlay& records, int64_t job_id);

// Whether the user of `context` has queued `job`, rather than another user or a dropped one of its name.
bool is_own_job(const TransactionContext& context, const Job& job);
inline bool may_access_job(const TransactionContext& context, const Job& job) {
  return context.role == Role::kAdmin || is_own_job(context, job);
}

// Call once `context` has the user of the job's name. Throws 28000 unless that user has queued it.
void limit_job_user(TransactionContext& context, const Job& job);

// Whether an equal job has made the call since `job` was queued, so that `job` needs none.
bool is_call_redundant(RecordOverlay& records, const Job& job);

// Records a started job as failed if `job.error` is set, and otherwise as committed.
// Replaces an error that is too large to store.
void finish_job(RecordOverlay& records, int64_t job_id, Job& job);

}  // namespace quorate::sql
