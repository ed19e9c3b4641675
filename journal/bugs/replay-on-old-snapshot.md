# A follower hung on a command that it executed on too old a state

- Found by: an independent tester of the storage layer (a model).
- Symptom: After a rolling restart, a node that caught up never finished a recursive query, which ends only after an earlier `UPDATE`.
- Cause: A restarted master knew no write before its checkpoint, so it logged no dependency. The follower ran the entry ahead, without a limit.
- Fix: An entry depends at least on the checkpoint that the master started from. For logs without that, an attempt that has run ahead for 2 s restarts once it is the next.
- Cost: Such an attempt is executed twice.
- Test: `FirstEntryAfterARestartDependsOnTheCheckpoint` and the next test in `src/execution/engine_test.cc`.
