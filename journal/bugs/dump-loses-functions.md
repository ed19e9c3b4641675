# A restore refused functions that read a materialized view or group by a key

- Found by: An independent tester of schema changes (a model).
- Symptom: `pg_dump | psql` gave 55000 or 42803 for such a function, which release 0.4.0 had restored.
- Cause: [A dump now orders a function behind its tables](dump-unbinds-definitions.md), so its body is compiled before the primary keys and the rows of materialized views exist.
- Fix: `CREATE FUNCTION` accepts an unpopulated view, as PostgreSQL does, and a grouping error if the body names a table without a primary key.
- Cost: A wrong `GROUP BY` over a table without a primary key is reported by the first call.
- Open: The executor does not know `check_function_bodies`, so a body that no longer compiles is refused. See `tests/known_bugs/test_known_schema_change_bugs.py`.
- Test: `tests/drivers/test_keys_under_definitions.py`.
