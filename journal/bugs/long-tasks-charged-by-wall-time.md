# Long commands and jobs were charged for each other's time

- Found by: An independent tester of overload (a model).
- Symptom: 12 jobs of 7 s each on two CPUs all failed with 54000 after 30 s. After some long jobs on an idle node, a short job did not start for 15 s under load.
- Cause: The default time limit counted wall time, while the tasks shared the CPUs. The debt of the class of jobs had no bound, and outlasted idle time.
- Fix: `ExecutionTimer` leaves out the waits for a CPU permit, and those that the kernel reports for its run queue. The jobs' debt is at most 25 ms.
- Rejected: Counting only CPU time, which would not limit `pg_sleep` or a wait for the disk.
- Cost: Under overload an execution can hold its snapshot and reservation for longer than 30 s. Slow jobs get more than their share, as slow commands do.
- Test: `src/execution/execution_timer_test.cc` and `WaiterTest.FinishedLongJobsDelayLaterOnesOnlyBriefly`.
