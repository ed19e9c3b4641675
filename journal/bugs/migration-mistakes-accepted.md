# Migration steps that PostgreSQL refuses or skips took effect

- Found by: an independent tester of SQL (a model).
- Symptom: `DROP PROCEDURE IF EXISTS p(INT)` dropped `p(INT, TEXT)`. `DROP INDEX IF EXISTS` of a unique constraint succeeded and left it, and `CREATE INDEX` took its name.
  A view could repeat a column's name, and a trigger could wait for `UPDATE OF` a missing column.
- Cause: The parser skipped the list of types. SQLite has its own names for the indexes of constraints, renames a view's repeated column, and does not check `UPDATE OF`.
- Fix: `has_signature` compares the types, and `sql/schema/name_checks` checks the names. An earlier release's log and an import are exempt.
- Test: `src/sql/schema/name_checks_test.cc`, `tests/drivers/test_definition_names.py`.
- Failed attempt: Treating a generated name as a declared one. It changes with a rename, unlike PostgreSQL's, and an independent tester of the fixes (a model) showed that a needed `CREATE UNIQUE INDEX IF NOT EXISTS` was then skipped.
  Under a generated name, only an index on the constraint's own columns is now skipped, and any other gives 42P07.
- Cost: After a rename, a name that PostgreSQL would leave free is refused. Storing the original name would not help the tables of earlier releases.
- Regressions of the first fix, from the same tester: `DROP PROCEDURE p(a IN integer)` was refused, because the mode was read only before the name. So was `SELECT *` as a view of the columns "09" and "09:30",
  because every colon with digits was taken for the suffix of a repeated name. The schema cache had that mistake too, and called both columns "09". It now removes only a suffix that the resolver or SQLite would generate at that position.
  A name such as "a:1" directly after "a" still cannot be told from a repetition.
