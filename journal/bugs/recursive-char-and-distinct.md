# A recursive query misread `CHAR(n)` and `DISTINCT`

- Found by: an independent tester of queries (a model).
- Symptom: A `CHAR(n)` column that the recursive term passed on stopped being equal to itself. `DISTINCT` in that term left duplicates. Besides, `max` of a `CHAR` expression lost its padding, `nullif` compared `CHAR` by other rules than `=`, and an aggregate in an unused window did not group.
- Cause: The recursive reference was typed as unpadded, while the values were padded afterwards. SQLite runs the term once for each row, not once for each iteration.
- Fix: The reference has the padded type. `DISTINCT` after `UNION ALL` is refused there; after `UNION` it changes nothing. The other three give PostgreSQL's answer.
- Cost: None.
- Test: `tests/drivers/agreement/padding_and_recursion.sql`.
