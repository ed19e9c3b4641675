# A volatile call ran twice in a row IN, and once in ON

- **Found by:** an independent tester of the SQL fixes (a model).
- **Symptom:** `(id, team) IN (SELECT … WHERE random() < 0.5)` matched a quarter of the rows. `JOIN … ON random() < 0.5` matched all or none.
- **Cause:** An index on some of the fields used a copy of the subquery, and the row was then tested against the original.
  An inner join's term that reads no column was tested in the outermost loop.
- **Fix:** `row-in-limit.patch` excludes such an index also for a volatile subquery. `volatile-calls.patch` makes the term depend on the
  tables up to its join, and on no later one, so that a following `RIGHT JOIN` keeps its unmatched rows.
- **Test:** `tests/drivers/agreement/query_plans.sql`, and the patches' checks.
