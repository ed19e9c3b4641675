# An export computed with 0 for NaN, had syntax of a later SQLite, and kept violated checks

- Found by: an independent tester of the operator's tools (a model).
- Symptom: A view gave 10 for `NaN * 2 + 10`. One `string_agg(… ORDER BY …)` made every table unreadable in SQLite 3.40. `import` refused a file whose rows violated a `NOT VALID` check.
  The file also had sessions' temporary tables, and the hidden view of each materialized one.
- Cause: The exporter judged definitions by the functions that they call, and tried them only with the node's own SQLite, which is newer and patched. It did not evaluate checks.
- Fix: If any float column holds NaN, float arithmetic counts as Quorate's, so such a view becomes a table of its rows. So do ordered aggregates, digit separators and functions after 3.40.
  Rows are inserted with their checks, and a table whose rows fail one is written again without them.
- Rejected: `nullif(x, 'NaN')` around each operand. `avg` would skip the row, and give another number.
- Cost: If a definition computes with floats, the export first reads the tables that have float columns.
- Tests: the last four of `tests/backup/test_exported_definitions.py`.
