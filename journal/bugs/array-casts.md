# A cast of an array ignored its element type, modifiers and time zone

- Found by: an independent tester of queries (a model).
- Symptom: In America/New_York, `timestamp[]` cast to `timestamptz[]` read its elements as UTC. `::numeric(12,2)[]` did not round, `{1.50}` became `{1.5}`, and `||` joined the texts of two arrays.
- Cause: The stored elements were parsed again as input of the target type, and array types dropped their modifiers.
- Fix: Each element takes the scalar conversion. A `NUMERIC` element keeps its scale. `||` of an array is refused.
- Cost: For a request ID, `{1.50}` and `{1.5}` are now different arguments.
- Test: `tests/drivers/agreement/arrays.sql`.
