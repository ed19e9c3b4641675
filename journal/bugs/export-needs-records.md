# An export failed on a damaged block of records

- Found by: an independent tester of the operator's tools (a model).
- Symptom: The only node served all rows, but `export` exited with "the source has found damage in its data".
- Cause: It copied the records, which an export omits.
- Fix: If the last source refuses them, the export copies only its pages.
- Test: `test_export_needs_no_intact_records` in `tests/backup/test_exported_definitions.py`.
- Relative: A damaged page of `sqlite_sequence` also ended the export. It now counts as a damaged table: `test_export_saves_the_rows_if_the_key_counters_are_damaged`.
