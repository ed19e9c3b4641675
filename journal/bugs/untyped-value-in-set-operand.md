# NULL in an operand of a set operation became text

- Found by: an independent tester of queries (a model).
- Symptom: 42804 for an operand with `LIMIT` or `DISTINCT ON`, and in `EXCEPT ALL`.
- Cause: Each lowering puts the operand into a subquery, which fixes its types.
- Fix: Untyped items move to the enclosing select list. `EXCEPT ALL` and `INTERSECT ALL` first cast them to the operation's types.
- Cost: None.
- Test: `tests/drivers/agreement/moved_clauses.sql`.
