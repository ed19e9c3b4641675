# A failed statement changed the next command's digest

- Found by: an independent tester of the storage layer (a model).
- Symptom: A write failed its type check, and `CREATE PROCEDURE` followed. After a crash of all nodes, none could reproduce the committed entry, and none served.
- Cause: The row observer kept its violation, and hashed no values while it had one. The executor's own writes did not reset it.
- Fix: Reset the observer at the start of each transaction, and at `ROLLBACK TO`.
- Cost: not measured. An earlier release's log entry that met this bug may not replay.
- Test: `TypeViolationDoesNotOutliveCommand` in `src/sql/connection_history_test.cc`.
