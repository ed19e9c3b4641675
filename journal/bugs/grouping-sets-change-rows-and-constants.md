# Grouping sets gave wrong values for a whole row and for a constant key

- Found by: an independent tester of queries (a model).
- Symptom: `to_json(t)` beside grouping sets, or beside `GROUP BY` and a set-returning call, gave only the table's first column. With `DISTINCT ON` or `WITH TIES`, a string that is a key kept its value in the sets that lack it. `a + 1` beside `ROLLUP (a / 10, a)` gave 0A000. Only the first is in 0.4.0.
- Cause: A whole row is one reference with a use of each column, and the lowering replaced it by the first use. The lowering of `DISTINCT ON` moved the string out of the grouped query. All operators counted as spellings of each other.
- Fix: Such a whole row gives 0A000. A string that a grouping set may name stays in the grouped query. Arithmetic operators differ by their symbols.
- Cost: None.
- Test: `tests/drivers/agreement/nested_groups.sql`.
