# Groups came in the order of their subquery

- **Found by:** an independent tester of the SQL fixes (a model).
- **Symptom:** `SELECT … FROM (… ORDER BY day DESC LIMIT 30) r GROUP BY day ORDER BY day` returned descending days, so `LIMIT` and running totals were wrong.
- **Cause:** SQLite's `wherePathMatchSubqueryOB` read the flags of the whole loop, not those of its caller. So it ignored the direction and the
  position of NULLs also when asked whether the groups satisfy `ORDER BY`.
- **Fix:** `grouped-subquery-order.patch` passes the caller's flags. Such a query now sorts its groups.
- **Test:** `tests/drivers/agreement/query_plans.sql`, and the patch's checks.
