# count(DISTINCT x) FILTER was too small after ANALYZE

- **Found by:** an independent tester of queries (a model), by reading SQLite's planner.
- **Symptom:** It gave 0 instead of 10.
- **Cause:** The skip to the next distinct key visited one row of each value, which the FILTER could reject.
- **Fix:** `SQLITE_DISABLE_SKIPAHEAD_DISTINCT`. Rewriting FILTER as CASE was rejected: it is wrong for aggregates that keep NULL.
- **Test:** `tests/drivers/agreement/query_plans.sql`, which fails on 2843095.
