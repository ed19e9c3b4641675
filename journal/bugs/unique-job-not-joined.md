# `enqueue_unique` missed an equal pending job

- Found by: independent testers of storage, writes and histories (models).
- Symptom: A block queued a second equal job. Once the first had started, the next call queued a third.
- Cause: The start of a job deleted the unique key even when it named the newer job.
- Fix: A job that loses the key is marked as not unique. Checking the key at the start was rejected: it adds a recorded read to every job, and the jobs in an earlier release's log would no longer replay.
- Cost: One more record write in that case.
- Test: `StartOfAnOlderEqualJobKeepsTheUniqueKey` in `src/sql/jobs/jobs_test.cc`.
