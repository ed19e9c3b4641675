# A query plan's numbers depended on the connection's history

- Found by: an independent tester of log replay (a model).
- Symptom: A batch wrote a row, and explained a `DELETE` from a table that a `RESTRICT` key refers to. After a crash of all nodes, none could reproduce the committed entry, and none served.
- Cause: SQLite builds the key's action once for each connection, which took a query number.
- Fix: `restrict-keeps-query-numbers.patch` gives the action no number. Refusing the statement was rejected, since the manual recommends it.
- Cost: not measured. An earlier release's log entry that met this bug may not replay.
- Test: `QueryPlanIgnoresCompiledForeignKeyActions` in `src/sql/connection_history_test.cc`.
