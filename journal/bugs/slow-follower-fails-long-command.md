# One slow follower made long commands time out

- Found by: an independent tester of the recent fixes (a model).
- Symptom: With page reads of 40 ms on one of three nodes, a command of 0.7 s got 57014 at a `statement_timeout` of 3.5 times that.
- Cause: Any voter's report prolonged the wait for followers up to the deadline. Since [the fix of commits after a cancellation](commit-after-cancel.md), the deadline fails the command.
- Fix: The master checks whether the reachable voters that are not executing the command are a quorum. If so, reports prolong the wait by at most half of the time to the deadline.
- Cost: The slow node's own clients then wait while it finishes the command.
- Tests: `LongTaskTest.OnlyAVoterThatAQuorumNeedsDelaysATaskToItsDeadline` and `src/node/write/preparation_table_test.cc`.
