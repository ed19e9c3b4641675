# import rounded NUMERIC values to 15 digits

- Found by: an independent tester of the upgrade (a model).
- Symptom: 12345678901234.56 in a `DECIMAL(18,2)` column was imported as 12345678901234.60, without a warning.
- Cause: The check for a changed value rounded the original double to 15 digits too.
- Fix: It compares the double's shortest exact text, so the file is refused, as in 2843095. Comparing all digits failed `test_import` in `tests/upgrade/test_random_definitions.py`, whose triggers store a double's rounding error. So digits beyond both the 15th and a declared scale are ignored.
- Test: `test_number_that_would_be_rounded_is_refused` in `tests/backup/test_imported_keys.py`.
