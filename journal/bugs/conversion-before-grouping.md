# An implicit conversion preceded `DISTINCT`, `GROUP BY` and `nullif`

- **Found by:** an independent tester of SQL (a model).
- **Symptom:** `SELECT char_column … UNION ALL SELECT DISTINCT text_column` merged `'a'` and `'a '`. Beside a `float8`, groups of `BIGINT` past 2⁵³ merged.
  In New York, `nullif(TIMESTAMP '2026-03-08 02:30', now())` gave 03:30.
- **Cause:** a set operation converted each operand's select list instead of its result. That also affected a nested `UNION`, `INTERSECT` or `EXCEPT`.
  `nullif` converted its first argument to `TIMESTAMPTZ` and back.
- **Fix:** `isolate_set_operands` makes an operand a subquery if it compares rows and a conversion could change which of them are equal.
  The first version missed the conversion from `CHAR` to `TEXT`, which a second tester found with an `INTERSECT` after a `UNION`.
  `quorate_local_nullif` converts only for the comparison. An existing view or trigger keeps its translation until it is created again.
- **Test:** `tests/drivers/agreement/set_operands.sql` and `evaluation_order.sql`.
