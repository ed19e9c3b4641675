# Compiling a write reset `changes()`

- Found by: an independent tester of replication and recovery (a model).
- Symptom: With a view on `sqlite_schema`, a procedure stored 0 from `changes()` on its first call and 1 later. After a crash of all nodes, none could replay it.
- Cause: The check for page numbers runs `EXPLAIN` when a statement is compiled, and SQLite sets the count to 0 when the `EXPLAIN` of a write halts. The first fix of [`changes()`](stale-change-count.md) had looked only at clients' statements.
- Fix: `patches/sqlite/explain-keeps-change-count.patch`. Keeping the count in the executor was rejected, because a trigger must see the count of its own statements.
- Cost: None.
- Test: `CompilationDoesNotResetChangeCount` in `src/sql/connection_history_test.cc`.
