# A foreign key column counted as a dependency of a trigger

- Found by: an independent tester of the SQL layer (a model).
- Symptom: `ADD COLUMN … REFERENCES`, and `DROP COLUMN` of a key, gave a false 2BP01, unlike in 2843095.
- Cause: SQLite's authorizer reports the reads of foreign key checks as those of the trigger.
- Fix: Foreign keys are off while a trigger's accesses are listed.
- Cost: The connection's statements are prepared again, as after any schema change.
- Test: `ForeignKeyCheckIsNoDependency` in `src/sql/schema/dependents_test.cc`.
