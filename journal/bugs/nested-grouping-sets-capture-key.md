# A subquery with grouping sets captured the outer query's keys

- Found by: an independent tester of queries (a model).
- Symptom: `HAVING inner.k = outer.k` held for all groups.
- Cause: Both lowerings used one alias.
- Fix: The alias is one that the block's text lacks. A token position would not do: two copies of an expression must stay equal.
- Cost: None.
- Test: `tests/drivers/agreement/moved_clauses.sql`.
