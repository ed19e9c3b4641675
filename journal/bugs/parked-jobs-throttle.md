# Parked jobs stopped every command that queued a job

- Found by: an independent tester of the storage layer (a model).
- Symptom: While 110,000 jobs waited for a long command, an unrelated high-priority command that queued a job waited 10 s.
- Cause: Only finished jobs repay the debt of the commands that add to an excessive backlog, and none could finish.
- Fix: While all jobs are parked, debts accrue but stop no command, up to 1,000,000 pending jobs. The wait was then 0.22 s.
- Cost: The backlog can grow meanwhile, and its debt is repaid afterwards.
- Test: `ParkedJobsNeitherFillTheQueueNorThrottleCommands` in `src/execution/scheduler/job_progress_test.cc`.
