# A window function turned a subquery's ON into a WHERE

- **Found by:** an independent tester of limits and guards (a model), from regression tests that SQLite added later.
- **Symptom:** A count over a LEFT JOIN whose ON was an outer column gave 0 instead of 1.
- **Cause:** The rewrite for window functions replaced the column, and cleared the flags that tie it to its join.
- **Fix:** `window-keeps-on-clause.patch` keeps them.
- **Test:** `tests/drivers/agreement/query_plans.sql`, which fails on 2843095.
