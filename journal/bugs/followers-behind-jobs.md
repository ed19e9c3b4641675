# Writes waited for followers to execute a batch of long jobs

- Found by: an independent tester of the guards (a model).
- Symptom: After the master had executed 120 jobs of 0.3 s, a write to another table waited 25 s.
- Cause: The master runs 12 long jobs at once, and could be 1,024 jobs ahead. A follower runs jobs that need much memory one at a time.
- Fix: No job gets a long-task permit while the unapplied jobs have taken 1 s of execution time.
- Cost: Those jobs finished at 2.0 instead of 2.6 a second, in one run of each on an overloaded machine. Jobs of over a second can
  leave the master idle while followers execute them.
- Test: `LongJobsWaitUntilEarlierOnesAreApplied` in `src/execution/scheduler/job_progress_test.cc`.
