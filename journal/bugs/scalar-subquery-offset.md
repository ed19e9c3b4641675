# A scalar subquery returned a row that OFFSET skipped

- **Found by:** an independent tester of limits and guards (a model), from regression tests that SQLite added later.
- **Symptom:** A DELETE that should match nothing removed a row.
- **Cause:** A DISTINCT operand of a compound query wrote each row to the result's registers before OFFSET applied. SQLite checked only the last
  operand for DISTINCT.
- **Fix:** `scalar-subquery-offset.patch` uses separate registers with every OFFSET.
- **Test:** `tests/drivers/agreement/query_plans.sql`, which fails on 2843095.
