# `ADD CONSTRAINT name` without a constraint crashed the node

- Found by: An independent tester of schema changes (a model).
- Symptom: `ALTER TABLE t ADD CONSTRAINT x` restarted the node. Of two constraints without a comma between them, the second was silently left out.
- Cause: SQLite's grammar allows both forms, and `translate_constraint` took the first constraint without a check.
- Fix: Both give 42601, as in PostgreSQL.
- Test: `tests/drivers/agreement/table_actions.sql`.
