# `UNIQUE NOT DEFERRABLE` made an earlier foreign key immediate

- Found by: an independent tester of the SQL layer (a model).
- Symptom: A false 23503 for a deferred key.
- Cause: SQLite applies the clause to the table's latest foreign key.
- Fix: The translation erases it unless it follows a foreign key.
- Cost: An existing table keeps the immediate key until it is created again.
- Test: `tests/drivers/agreement/alterations.sql`.
