# Two overlapping long commands stopped all writes

- Found by: an independent tester of the storage layer (a model).
- Symptom: A command of 6 s read a table that an earlier one wrote. A write to a third table waited 7 s.
- Cause: The first command was installed while the second waited for its followers. The master executed the second again, but did not announce it again.
  So each follower's prepared attempt was stale, and it executed the command in log order.
- Fix: A conflict after that wait repeats the announcement. So does an attempt that ends early because it is stale. The tester's write then waited 0.03 s.
- Cost: The second command waits for its followers once more, a quarter of its execution time or longer.
- Test: `ConflictDuringTheWaitForFollowersRepeatsTheAnnouncement` and `StaleAttemptRepeatsTheAnnouncement` in `src/execution/scheduler/long_task_test.cc`.
