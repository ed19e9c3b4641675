# An index changed the result of a row IN with LIMIT

- **Found by:** an independent tester of queries (a model), by reading SQLite's planner.
- **Symptom:** `(a, b) IN (SELECT DISTINCT a, b … LIMIT 1)` matched nothing once `a` had an index.
- **Cause:** SQLite removed `b` from a copy of the subquery before DISTINCT and LIMIT applied.
- **Fix:** `row-in-limit.patch`. The first idea was to use no index with DISTINCT and LIMIT together. By reading, that is too narrow: without
  DISTINCT, the reduced copy can take a covering index, and so other rows. Using no index with any LIMIT would turn a batched DELETE by a composite
  key into a scan. So only indexes on part of the fields are excluded.
- **Test:** `tests/drivers/agreement/query_plans.sql`, which fails on 2843095.
