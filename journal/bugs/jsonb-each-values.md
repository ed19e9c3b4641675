# jsonb_each gave SQLite's values

- Found by: an independent tester of SQL (a model).
- Symptom: `jsonb_each(doc)` gave 1 for `true`, rounded numbers, and binary data for nested objects.
- Cause: SQLite has a table-valued function of that name, and registers it on first use, so the list of allowed modules did not exclude it.
- Fix: The call that PostgreSQL accepts gives 0A000. With a path or an untyped argument, and in a definition of an earlier release, it remains SQLite's.
- Cost: A statement that relied on SQLite's values needs the path `'$'`. At first a stored procedure of 2843095 did too, and its pending jobs failed with 0A000. The upgrade now adds the path to its source (`test_procedure_keeps_the_jsonb_each_of_sqlite`).
- Test: `test_jsonb_each_of_postgres_is_refused` in `tests/drivers/test_implicit_conversions.py`.
