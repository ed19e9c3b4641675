# An export had broken dependents, or could not be imported

- Found by: an independent tester of the operator's tools (a model).
- Symptom: `import` refused the default of a `NUMERIC(19,4)`, a trigger whose view was left out, and a foreign key whose index was left out. A kept view or trigger that used a replaced view gave other results.
- Cause: The default was checked against the form of 15 digits. The export decided on each definition by its own text alone, and took a key's collation for a function of Quorate.
- Fix: An exact column's default is checked in its own form. The dependents of a replaced view are replaced or left out, with a note. An index loses the collations that its table loses.
- Test: `test_export_is_imported` and `test_dependents_of_a_replaced_view_are_replaced_or_left_out` in `tests/backup/test_exported_definitions.py`.
