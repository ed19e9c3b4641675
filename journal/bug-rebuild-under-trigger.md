# A rebuilt table could not take a name that a trigger uses

- Found by: an independent tester of the SQL layer (a model).
- Symptom: After `DROP TABLE t`, `ALTER TABLE copy RENAME TO t` gave "error in trigger".
- Cause: SQLite resolves every trigger before a rename.
- Fix: `rename-beside-dropped-table.patch` skips the triggers that do not name the renamed table. `AlterationCheck` verifies those that do.
- Cost: None measured. `RENAME COLUMN` and `DROP COLUMN` still fail, naming the trigger, while its table is missing.
- Test: `RebuiltTableTakesTheNameThatATriggerUses` in `src/sql/schema/dependents_test.cc`.
