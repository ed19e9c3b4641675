# A row IN missed rows of an index with a DESC column

- **Found by:** an independent tester of queries (a model), by reading SQLite's planner.
- **Symptom:** After ANALYZE, a DELETE removed one of three rows.
- **Cause:** `OP_SeekScan` only steps forward, and the IN loop takes its direction from the first field alone.
- **Fix:** `in-without-seek-scan.patch` seeks for each key. Excluding only row INs looked insufficient, since a loop inherits the flag from an earlier
  column's IN. The optimization bit would have used only the index's prefix.
- **Test:** `tests/drivers/agreement/query_plans.sql`, which fails on 2843095.
