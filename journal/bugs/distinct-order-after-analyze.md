# DISTINCT with ORDER BY lost values after ANALYZE

- **Found by:** an independent tester of queries (a model), by reading SQLite's planner.
- **Symptom:** `SELECT DISTINCT category … ORDER BY category DESC` returned only NULL.
- **Cause:** PostgreSQL's NULL order makes SQLite scan an index in two passes. The skip to the next distinct key left the whole loop when its seek
  failed, so the second pass never ran.
- **Fix:** `SQLITE_DISABLE_SKIPAHEAD_DISTINCT`. A patch would be narrower, but the option survives new versions of SQLite and also covers the FILTER
  defect. DISTINCT now reads every index entry, as it does without statistics.
- **Test:** `tests/drivers/agreement/query_plans.sql`, which fails on 2843095.
