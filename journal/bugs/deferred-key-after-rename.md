# `RENAME TO` skipped a deferred foreign key check

- Found by: an independent tester of the SQL layer (a model).
- Symptom: A block wrote an orphan row through a trigger, renamed its table, and committed.
- Cause: The check at commit looked the table up by its old name, and took its absence for a drop.
- Fix: It finds the table by its rowid in `sqlite_schema`.
- Cost: None.
- Test: `test_deferred_foreign_key_is_checked_after_rename` in `tests/cluster/test_value_types.py`.
