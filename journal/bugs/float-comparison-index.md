# An integer column lost its index against a computed double

- **Found by:** an independent tester of the SQL fixes (a model).
- **Symptom:** `created > date_part('epoch', now()) - 3600` scanned the table, unlike in 2843095. The rows were right.
- **Cause:** The column is rounded to a double, as in PostgreSQL, and that conversion hides its indexes.
- **Fix:** In `WHERE` and `ON`, `integer_range.cc` adds a slightly wider range on the unconverted column. It uses only `min` and `max`, so stored
  views need no new function. The first attempt also changed the predicate of `ON CONFLICT`, which then matched no partial index.
- **Second fix:** A range needs copies of the double, so subqueries, `CASE`, lists and arrays still scanned. An inequality now compares with the lowest or
  highest integer that rounds to the double, and a membership test with all of them. The range remains for a simple equality and for `USING`.
- **Third fix:** Rows whose fields are written out get the range of each field for `=`, and the bound of the first field for an inequality or `BETWEEN`.
- **Fourth fix:** `IS NOT DISTINCT FROM` gets the range, or a test for two NULLs. In a row's `IN`, a field is compared with the integers that round to the doubles.
- **Open:** A row that `=`, `<` or `>` compares with a subquery, and a list of rows that reads a column, still scan, and did not in 2843095. A range would run the subquery twice,
  and the two runs need not return the same row. Comparing without rounding, as for a parameter, would refuse doubles from 2⁵³ on, such as times in nanoseconds.
- **Cost:** In a simple equality, the double is computed up to five times. An exported view compares without rounding.
  A list of over four values that reads a row scans: a tester found that building it for each row was 70 times slower than 2843095.
- **Test:** `tests/drivers/test_implicit_conversions.py` for the plans, and `tests/drivers/agreement/float_comparisons.sql` for the rows.
