# A rebuilt table could not take a name that a trigger uses

- Found by: an independent tester of the SQL layer (a model).
- Symptom: After `DROP TABLE t`, `ALTER TABLE copy RENAME TO t`, and any `RENAME COLUMN` or `DROP COLUMN`, gave "error in trigger".
- Cause: SQLite resolves every trigger before a rename.
- Fix: `rename-beside-dropped-table.patch` skips the triggers that do not name the renamed table. `AlterationCheck` verifies those that do.
- Second fix: A tester of the fix (a model) renamed a column to `rowid`, which changed the meaning of a trigger. Its check was skipped, because another trigger of the same event named a dropped table. Such a name now gives 42P01 meanwhile, also in `ADD COLUMN` (`ColumnCannotCaptureARowidWhileATableIsMissing`).
- Cost: None measured. While a trigger's table is missing, the other tables that it names cannot be renamed or lose a column.
- Test: `RebuiltTableTakesTheNameThatATriggerUses` in `src/sql/schema/dependents_test.cc`.
