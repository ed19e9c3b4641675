# An OR with a partial index gave XX000

- **Found by:** an independent tester of limits and guards (a model), from regression tests that SQLite added later.
- **Symptom:** SQLite reported an internal query planner error.
- **Cause:** The planner counted a column that the index's WHERE fixes as covered, also in a branch of an OR, where nothing replaces it by its
  constant.
- **Fix:** `partial-index-in-or.patch`. Such a branch also reads the table.
- **Test:** `tests/drivers/agreement/query_plans.sql`, which fails on 2843095.
