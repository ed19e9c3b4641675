# `ON DELETE RESTRICT` refused to delete a row together with its children

- Found by: an independent tester of the SQL layer (a model).
- Symptom: A false 23001 for the deletion of a subtree.
- Cause: SQLite checks after each row, and PostgreSQL after the statement.
- Fix: `self-reference-restrict.patch` lets each `DELETE` count its violations of a key within its table. The first attempt had one counter for the whole statement; an independent tester of the fixes (a model) showed that a trigger's deletion, or that of a deferred orphan, then cancelled a violation.
- Cost: A deferred key, and a key between tables, is still checked after each row. For the latter, PostgreSQL's result depends on the order in which the keys were created.
- Test: `tests/drivers/agreement/foreign_keys.sql`.
