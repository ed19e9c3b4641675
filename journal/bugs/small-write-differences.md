# Small differences in writes and table definitions

- Found by: an independent tester of writes (a model).
- Symptom: An `INTEGER PRIMARY KEY` ignored its `DEFAULT`. `UPDATE` stored a rounded product after an overflow. `VALUES (1, DEFAULT, 3)` shifted past a generated column. `DROP COLUMN` removed a `CHECK` of another column. A missing comma, `LIKE t`, two `ON DELETE` clauses, a misplaced `DEFERRABLE`, an action on a generated column and `TRUNCATE` in a trigger were accepted with other meanings.
- Cause: SQLite's grammar is looser than PostgreSQL's, and its rowid has no default. An assignment omitted the overflow check, on the assumption that the overflowed double never fits an integer again.
- Fix: A key with a default is declared `INT`, so it is not the rowid. The overflow check is always made. The other forms are refused, mostly in `src/dialect/resolve/table_checks.cc`, except in an import or a command of an earlier release's log.
- Cost: One more function call for each integer `SET a = a + b`. Existing tables keep their definitions.
- Test: `tests/drivers/agreement/constraints.sql`, and `test_trigger_cannot_truncate` in `tests/cluster/test_value_types.py`.
