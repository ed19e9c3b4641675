# A correlated `count(*)` of a `UNION ALL` ran once

- **Found by:** an independent tester of the SQL fixes (a model).
- **Symptom:** `(SELECT count(*) FROM (… UNION ALL …) q)` returned the first outer row's count for every row, if an operand read the outer row in a subquery
  of its `FROM`. A `DELETE` removed the wrong rows. [Converting set operands after grouping](conversion-before-grouping.md) also generates that form.
- **Cause:** SQLite's `countOfViewOptimization` makes a scalar subquery of each operand, and never marks it as correlated.
- **Fix:** `correlated-count-of-union.patch` marks each one.
- **Test:** `tests/drivers/agreement/set_operands.sql`, and the patch's checks.
