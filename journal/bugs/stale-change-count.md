# `changes()` after `DROP` returned an earlier command's count

- Found by: an independent tester of the storage layer (a model).
- Symptom: A batch dropped a table and stored `changes()`. After a crash of all nodes, none could reproduce the committed entry, and none served.
- Cause: The authorizer reports a `DROP` as a delete, but SQLite does not update its counter.
- Fix: A `DROP` does not define the count, so `changes()` alone after it gets 55000.
- Cost: not measured. An earlier release's log entry that met this bug may not replay.
- Test: `DropDoesNotExposeEarlierChangeCount` in `src/sql/connection_history_test.cc`.
