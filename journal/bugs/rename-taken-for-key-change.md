# Renaming a primary key's column counted as losing the key

- Found by: An independent tester of schema changes (a model).
- Symptom: `RENAME COLUMN` gave 2BP01 if a trigger with `GROUP BY` had no source that could follow the rename.
- Cause: `refresh_key_triggers` compares the keys by the names of their columns.
- Fix: A key at the same positions, one of whose names is gone, counts as the same key.
- Test: `tests/drivers/test_keys_under_definitions.py`.
