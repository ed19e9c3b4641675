# A change of type gave checks and defaults another meaning

- Found by: An independent tester of writes and schema changes (a model).
- Symptom: After `TIMESTAMP` became `DATE`, `CHECK (t >= '2026-01-01 10:30')` accepted that day. After `NUMERIC` became `BIGINT`, a check's division truncated. Two changes took the time from a default.
- Cause: The unchanged source was translated with the new type. PostgreSQL keeps the types that it chose for the other operands.
- Fix: Before the change, each literal of the old type gets a cast in the source, and so does the column in an expression with a division. Texts and enums get none, so a check survives a change between them, as it did before.
- Test: `tests/drivers/agreement/dependent_definitions.sql`.
