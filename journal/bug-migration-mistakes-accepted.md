# Migration steps that PostgreSQL refuses or skips took effect

- Found by: an independent tester of SQL (a model).
- Symptom: `DROP PROCEDURE IF EXISTS p(INT)` dropped `p(INT, TEXT)`. `DROP INDEX IF EXISTS` of a unique constraint succeeded and left it, and `CREATE INDEX` took its name.
  A view could repeat a column's name, and a trigger could wait for `UPDATE OF` a missing column.
- Cause: The parser skipped the list of types. SQLite has its own names for the indexes of constraints, renames a view's repeated column, and does not check `UPDATE OF`.
- Fix: `has_signature` compares the types, and `sql/schema/name_checks` checks the names. An earlier release's log and an import are exempt.
- Test: `src/sql/schema/name_checks_test.cc`.
- Open: A constraint's generated name is not checked (`tests/known_bugs/test_known_wrong_answers.py`). It changes with a rename, unlike PostgreSQL's, and an independent tester of the fixes (a model) showed that `CREATE UNIQUE INDEX IF NOT EXISTS` was then skipped, so that part was reverted (`RenameDoesNotReserveIndexName`). A fix must store the original name.
