# A unique job from a long block started at once

- Found by: an independent tester of client histories (a model).
- Symptom: After `BEGIN`, `SELECT now()` and a pause of 1.2 s, a job from `enqueue_unique` ran 0.04 s after the commit.
- Cause: The delay counted from the time in the job's record, which is that of its transaction.
- Fix: It counts from the commit. For a job that a scan finds, the scheduler bounds the commit's time by the lags that it has just seen.
- Cost: Every unique job starts later by its command's latency, and by up to 1 s after a change of master.
- Test: `UniqueJobOfAnOldTransactionWaitsAfterItsCommit` in `src/execution/master/job_scheduler_test.cc`.
