# An upsert did not find a partial index with `LIKE 'prefix%'`

- Found by: an independent tester of the fixes (a model).
- Symptom: `ON CONFLICT (…) WHERE state LIKE 'pend%'` gave 42P10.
- Cause: The translation added the prefix's range to the predicate, but not to the index.
- Fix: An upsert's own conditions get no range.
- Cost: None.
- Test: `tests/drivers/agreement/alterations.sql`.
