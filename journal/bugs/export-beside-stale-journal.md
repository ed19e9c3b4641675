# An export read back another database's rows

- Found by: an independent tester of the operator's tools (a model).
- Symptom: An earlier export was deleted, but not its `-wal` file. SQLite then read the earlier rows from the new export.
- Cause: Only the output path itself had to be absent.
- Fix: So must its `-wal` and `-journal` files.
- Test: `test_export_refuses_a_path_with_a_journal`.
