# UNION ALL ignored a WHERE beside a FULL JOIN

- **Found by:** an independent tester of queries (a model), by reading SQLite's planner.
- **Symptom:** A filtered view returned other users' rows, and a DELETE removed three rows instead of one.
- **Cause:** `flattenSubquery` read the join type from an item that the previous iteration had overwritten. So `JT_LTORJ` leaked into the other
  operands, whose terms then waited for a RIGHT JOIN that they lack.
- **Fix:** `union-all-join-type.patch` reads the type once. Turning the flattener off also works, but makes every join to a view a full scan.
- **Test:** `tests/drivers/agreement/query_plans.sql`, which fails on 2843095.
