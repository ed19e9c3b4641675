# A `WITH` query could not name fewer columns than it has

- Found by: a review of the known issues (a model).
- Symptom: 42601.
- Cause: SQLite needs all names.
- Fix: A lowering completes the list.
- Cost: None.
- Test: `tests/drivers/agreement/moved_clauses.sql`.
