# A write to a view with `RETURNING` succeeded without any effect

- Found by: an independent tester of clients' histories (a model).
- Symptom: The view had only an `INSTEAD OF DELETE` trigger, and `INSERT … RETURNING` returned a row that was not stored.
- Cause: SQLite implements `RETURNING` as a trigger, and then accepts a view that has any other.
- Fix: `view-write-needs-trigger.patch`.
- Cost: None.
- Test: `WriteToAViewNeedsATriggerForItsOperation` in `src/sql/schema/dependents_test.cc`.
