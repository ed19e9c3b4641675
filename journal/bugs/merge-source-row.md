# The source row of MERGE had internal columns

**Found by** an independent tester, who compared statements with PostgreSQL.

**Symptom.** `to_jsonb(s)`, `s::text`, `ROW(s.*)` and `RETURNING s.*` also had the target's key and the number of the clause, and stored them. The `VALUES` of an `INSERT` action accepted aggregates, window functions and set-returning functions.

**Cause.** The lowering gives the source's name to a `WITH` query that has those columns, and makes a select list of the values.

**Fix.** The resolver hides the added columns, and the lowering refuses those calls. It also refuses them in a `WHEN` condition. `RETURNING` of an `INSERT` action gets the source's columns from the source row, and not by their names.

**Test.** `tests/drivers/agreement/merge_and_returning.sql`.
