# Lowered queries gave false errors

- Found by: independent testers of queries and of writes (a model).
- Symptom: 42803 for a column that the primary key determines beside grouping sets or a set-returning call, and for `f(a + 1) … GROUP BY a + 1`. 42702 for `FROM a, unnest(k), b`. 42883 for `EXISTS (SELECT FROM … ROLLUP …)`. 42601 for `VALUES (s.*)` in `MERGE`.
- Cause: The lowering knew no primary keys, and the check of grouping did not look into a function's arguments. SQLite lets an argument in `FROM` see later tables.
- Fix: A determined column is computed like an aggregate, arguments count as parts of their call, and references in `FROM` are qualified.
- Cost: None.
- Test: `tests/drivers/agreement/moved_clauses.sql`.
