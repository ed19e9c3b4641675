# A `BEFORE` trigger that changed its own row hid an orphan

- Found by: the SQL fuzzer, with seed 57.
- Symptom: An update committed although its trigger had left a row without a parent.
- Cause: SQLite counts violations, and checked the row's values from before the trigger. Their parent was gone, so the update seemed to resolve a violation. `DELETE` did the same.
- Fix: `trigger-changes-old-key.patch` reads the keys again after a `BEFORE` trigger, except in an earlier release's log.
- Cost: That read, for each such row.
- Test: The patch's check, and `test_before_trigger_that_changes_its_row_hides_no_orphan`.
