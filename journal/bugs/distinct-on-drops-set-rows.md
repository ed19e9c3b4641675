# `DISTINCT ON` kept one row of a set-returning call

- Found by: an independent tester of queries (a model).
- Symptom: Only the first item of the latest invoice was returned.
- Cause: The call moved below `row_number()`.
- Fix: As in PostgreSQL, the call runs after the filter unless a key has one. Its operands become columns of the subquery.
- Cost: None.
- Test: `tests/drivers/agreement/moved_clauses.sql`.
