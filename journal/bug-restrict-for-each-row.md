# `ON DELETE RESTRICT` refused to delete a row together with its children

- Found by: an independent tester of the SQL layer (a model).
- Symptom: A false 23001 for the deletion of a subtree.
- Cause: SQLite checks after each row, and PostgreSQL after the statement.
- Fix: `self-reference-restrict.patch` counts the violations of a key within one table, apart from all others.
- Cost: Between tables, and beside a cascade within the table, each row is still checked at once. PostgreSQL's result there depends on the order in which the keys were created.
- Test: `tests/drivers/agreement/foreign_keys.sql`.
