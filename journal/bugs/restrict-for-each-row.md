# `ON DELETE RESTRICT` refused to delete a row together with its children

- Found by: an independent tester of the SQL layer (a model).
- Symptom: A false 23001 for the deletion of a subtree.
- Cause: SQLite checks after each row, and PostgreSQL after the statement.
- Fix: `self-reference-restrict.patch` lets each `DELETE` count its violations of a key within its table. The first attempt had one counter for the whole statement; an independent tester of the fixes (a model) showed that a trigger's deletion, or that of a deferred orphan, then cancelled a violation.
- Second fix: Deferred keys had been left out, because of those orphans. The `DELETE` now keeps a set of the child keys whose parent it has removed, and only the deletion of a row with such a key cancels a violation.
- Cost: One temporary table for each such deferred key. In a statement without triggers, a [queue](cascade-before-restrict.md) has replaced the count.
- Test: `tests/drivers/agreement/foreign_keys.sql`.
