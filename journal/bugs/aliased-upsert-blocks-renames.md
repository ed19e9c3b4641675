# A trigger's upsert with a table alias blocked renames

- Found by: an independent tester of the fixes (a model). Release 2843095 has it too.
- Symptom: While a trigger contained `INSERT INTO totals AS t … ON CONFLICT (id)`, `ALTER TABLE … RENAME` and `DROP COLUMN` failed even on unrelated tables, with 42000 "no such column: t.id".
- Cause: SQLite's parser drops the alias of a written table when it parses a trigger for a rename. The rename also visited only the first of several `ON CONFLICT` clauses, so the others kept the old name.
- Fix: `rename-keeps-target-alias.patch` and `rename-in-later-upsert.patch`. They also serve stored triggers.
- Test: `test_trigger_write_follows_renames` in `tests/drivers/test_definition_names.py`.
