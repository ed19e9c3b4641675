# An outer `ORDER BY` ran before a subquery's `LIMIT`

- Found by: an independent tester of queries (a model).
- Symptom: A work queue with `ORDER BY … LIMIT 3 FOR UPDATE SKIP LOCKED` in `WITH` got the wrong three rows if the outer query sorted them.
- Cause: SQLite flattens a subquery that has a `LIMIT` and no `ORDER BY` of its own into a query that sorts, although the subquery may read sorted rows.
- Fix: `limit-before-outer-order.patch` forbids that.
- Cost: Such a subquery runs as a coroutine.
- Test: `tests/drivers/agreement/moved_clauses.sql`.
