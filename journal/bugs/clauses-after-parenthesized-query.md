# Clauses after a query in parentheses applied after its own

- Found by: an independent tester of queries (a model).
- Symptom: `(… LIMIT 3) OFFSET 2` gave one row.
- Cause: The query became a subquery.
- Fix: The clauses are merged. A repeated one, which PostgreSQL refuses, still applies to a subquery.
- Cost: None.
- Test: `tests/drivers/agreement/moved_clauses.sql`.
