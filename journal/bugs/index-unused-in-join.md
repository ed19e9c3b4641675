# Some joins ignore an index

- Found by: an independent tester of SQL (a model).
- Symptom: Joins of two tables of 50,000 rows passed a timeout of 10 s. 2843095 has the same plans.
- Cause: SQLite uses an index on an expression only if the other operand has no affinity. The translation converts a `NUMERIC` that is stored as text to compare it with a narrower one, and a `DATE` to compare it with a timestamp.
- Fix: Against an integer parameter, the parameter is now converted instead of the `NUMERIC` column. The first version cost `$1 BETWEEN low AND low + 10` its index, which an independent tester of the fixes (a model) found. That form is translated as before.
- Fix between columns: Converting the other operand would hide that one's index. So the equality is repeated in the index's form, but only if a table of the block has such an index, which keeps other comparisons as fast as before.
- Wrong at first: The repeated equality relied on the column's own collation. A subquery's `sum(n) AS n` has none, so `'3.00'` differed from `'3'`, and the join lost rows. The hand-written cases passed, and the differential tester found it in 6 of 24,000 cases.
- Test: `test_index_of_a_long_numeric_serves_an_integer_parameter` in `tests/drivers/test_implicit_conversions.py`; `test_index_of_another_form_serves_a_join` in `tests/drivers/test_join_indexes.py`.
