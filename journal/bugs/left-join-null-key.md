# A LEFT JOIN matched NULL keys

- **Found by:** an independent tester of queries (a model), by reading SQLite's planner.
- **Symptom:** With an IN list in the ON clause, an expense without a reference got an unrelated payment.
- **Cause:** An earlier row left the list's cursor in the middle. After the NULL-extended row, execution fell into that loop's `OP_Next`, and searched
  the remaining values with the NULL key.
- **Fix:** `left-join-in-cursor.patch` ends each IN cursor before the NULL-extended row. Disabling `OP_IfNoHope` would remove only one of the ways to
  leave the loop early; a correlated EXISTS is another.
- **Test:** `tests/drivers/agreement/query_plans.sql`, which fails on 2843095.
