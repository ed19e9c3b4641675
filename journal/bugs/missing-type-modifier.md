# Result columns lacked their precision, scale and length

- **Found by:** an independent tester of drivers (a model).
- **Symptom:** for `NUMERIC(14,4)`, JDBC's `getPrecision` and `getScale` gave 0.
- **Cause:** RowDescription always had the type modifier -1.
- **Fix:** it has the modifier that resolution already derives for `CREATE TABLE AS`.
- **Limits:** no stored format changes, so the recorded result of a request ID has none. A column's table is still not reported: drivers would look it up in
  `pg_attribute`, which does not exist. PostgreSQL also keeps the first operand's modifier in `EXCEPT` and `INTERSECT`, and that of a `CASE` with a constant condition.
- **Test:** `tests/drivers/test_result_columns.py`.
