# Statements were accepted that PostgreSQL refuses

- Found by: the differential tester, and for the array an independent tester of the SQL layer (a model).
- Symptom: `DROP COLUMN` under an unused `WITH` query, `UNIQUE` on `JSON`, `RENAME COLUMN u TO u` and `'[1,2]'::int[]` succeeded. So did `ADD COLUMN` on an empty table with a computed default that does not fit, which is now evaluated.
- Cause: SQLite resolves no unused `WITH` query, and has no rule against the next two. One parser read both an array's input and its stored form, which is JSON.
- Fix: Dependencies are listed by an `EXPLAIN`, which resolves unused queries (`explain-unused-common-table.patch`). The others are checked; an array at its cast, and at Bind, where text and binary parameters still differ.
- Cost: A text parameter that starts with `[` makes Bind wait for the description of a statement that may take an array.
- Test: `tests/drivers/agreement/alterations.sql` and `arrays.sql`.
