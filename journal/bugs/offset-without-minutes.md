# SQLite's date functions returned NULL for CURRENT_TIME

- **Found by:** an independent tester of the SQL fixes (a model).
- **Symptom:** `strftime('%H', CURRENT_TIME)` was NULL once `CURRENT_TIME` had PostgreSQL's text.
- **Cause:** That text ends in `+00`, and SQLite reads only `+00:00`.
- **Fix:** `offset-without-minutes.patch`, which also covers such text in a column. The functions return UTC, as in 2843095.
- **Test:** `tests/drivers/test_implicit_conversions.py`, and the patch's checks.
