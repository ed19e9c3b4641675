# `DROP TABLE` ran the cascade of a key within the table, and its triggers

- Found by: an independent tester of the SQL layer (a model).
- Symptom: Rebuilding such a table deleted other tables' rows through a trigger. `TRUNCATE` fired update triggers through `SET NULL`.
- Cause: SQLite deletes a referenced table's rows before it drops it, and disables only the triggers of that outer deletion.
- Fix: `drop-without-actions.patch`. Turning foreign keys off was rejected, because the deletion also settles deferred violations. Such a `TRUNCATE` is refused. An earlier release's log keeps its effects.
- Cost: None measured.
- Test: `DropRunsNoActionOfASelfReference` in `src/sql/schema/dependents_test.cc`.
