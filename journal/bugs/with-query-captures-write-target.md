# A `WITH` query captured the target of `MERGE` and `DELETE … USING`

- Found by: an independent tester of clients and writes (a model).
- Symptom: `WITH prices AS (…) MERGE INTO prices …` inserted no row.
- Cause: Both lowerings copy the target's name into a `FROM` clause.
- Fix: A target that is named like a common table first gets its schema.
- Cost: None.
- Test: `tests/drivers/agreement/captured_names.sql`.
