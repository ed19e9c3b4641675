# A dump unbound function bodies, dropped collations, or did not restore

- Found by: An independent tester of the operator's tools (a model).
- Symptom: A `RETURN` body was dumped as a string, which then read the caller's table. `COLLATE NOCASE` vanished, also in `LIKE`, so a unique column accepted duplicates. `CAST(x AS enum)`, a `WITH` query named like its table and `f() f(id)` failed the restore.
- Cause: The catalog had no `pg_get_function_sqlbody` and no row for SQLite's collations, and qualified names by their neighboring tokens.
- Fix: The catalog qualifies the [parsed names](../parsed-names.md), shows bound bodies, and lists in `pg_depend` what functions, views, defaults and checks name, which orders the dump. PostgreSQL refuses the collations by name.
- Open: `pg_dump` writes a primary key from its columns, so no text can mark an assigned key or a conflict clause. Showing an identity instead would need a readable sequence, and would change what ORMs see of every `INTEGER PRIMARY KEY`. An omitted key gives 23502 after the restore. See `tests/known_bugs/test_known_definition_bugs.py`.
- Test: `tests/drivers/test_dependent_definitions.py` and `tests/drivers/test_generated_definitions.py`.
