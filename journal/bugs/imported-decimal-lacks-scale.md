# Rows with a DECIMAL(18,2) that 2843095 imported could not be updated

- Found by: an independent tester of the operator's tools (a model).
- Symptom: An update of another column gave 42804, also after the upgrade.
- Cause: That import stored '12.5' instead of '12.50'.
- Fix: The upgrade gives such values their scale, unless they refer to a key of another form, which may compare their text.
- Cost: It scans each table with a precision above 15.
- Test: `test_rows_with_a_decimal_that_2843095_imported_can_be_updated` in `tests/upgrade/test_earlier_columns.py`.
