# A key of a grouping set was not recognized in the select list

- Found by: an independent tester of queries (a model).
- Symptom: Subtotal rows had NULL or another label for a key with a literal, or in another spelling.
- Cause: An expression that equals no key is computed from the grouped columns, so a missed match is no error if those are keys too. The plan template gave each literal its own parameter, and subqueries were compared by their tokens.
- Fix: A statement with grouping sets gets no template. Subqueries are compared by the columns that they read. Any other expression with a key's type, columns and outermost function gives 0A000 where it would differ.
- Cost: Such statements are translated for each set of literals. `left(x, 2)` beside `ROLLUP (left(x, 1), x)` is now refused. A first version ignored the function, and so refused the usual `coalesce(x, 'all')`.
- Test: `tests/drivers/agreement/moved_clauses.sql`.
