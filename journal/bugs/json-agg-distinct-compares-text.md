# `jsonb_agg(DISTINCT x)` kept equal values

- Found by: an independent tester of queries (a model).
- Symptom: 0.2 and 0.20 gave two elements.
- Cause: The values were compared as JSON text.
- Fix: Numbers, intervals and `jsonb` go through `array_agg`. Arrays and records are compared as `jsonb`.
- Cost: None.
- Test: `tests/drivers/agreement/moved_clauses.sql`.
