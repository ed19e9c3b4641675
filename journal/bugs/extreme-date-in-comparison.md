# One date at the end of the range failed a comparison

- Found by: an independent tester of SQL (a model).
- Symptom: In New York, `valid_to > now()` gave 22008 if one `TIMESTAMP` was `9999-12-31 23:59:59`. In Berlin, so did the `DATE` `0001-01-01`. 2843095 does the same.
- Cause: The comparison cast the column to `TIMESTAMPTZ`, whose range the result left.
- Fix: It uses `quorate_local_key`, whose text keeps the order of times beyond that range.
- Still refused: A cast, or a typed constant, whose result is outside the years 1 to 9999. The error of a cast from `TIMESTAMPTZ` now says so.
- Cost: A view or trigger of 2843095 keeps the error until it is created again.
- Test: `tests/drivers/agreement/dates.sql`.
