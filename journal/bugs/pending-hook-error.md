# A pending error failed a query that only a cold connection runs

- Found by: an independent tester of log replay (a model).
- Symptom: A block rolled back to a savepoint after a refused `UPDATE`, and committed. After a crash of all nodes, none could reproduce the committed entry, and none served.
- Cause: The pre-update hook's error waits while the statement goes on. The query for an uncached table layout rethrew it, so that table's changes were not hashed.
- Fix: Each callback sets a pending exception aside while it runs. The first version of the test passed without the fix: it did not warm the connection with a block that has a savepoint.
- Cost: not measured. An earlier release's log entry that met this bug may not replay.
- Test: `PendingErrorDoesNotFailNestedQuery` in `src/sql/connection_history_test.cc`.
