# A job's record dropped the scale of a `NUMERIC` argument

- Found by: an independent tester of recorded histories (a model).
- Symptom: A job with 19.90 stored 19.9.
- Cause: The scale was removed from the stored arguments, although only the unique key must omit it.
- Fix: The arguments keep it. If the key then differs from the call, the record holds the key after its other fields.
- Cost: One copy of the arguments in `enqueue_unique`.
- Test: `NumericArgumentKeepsItsScaleAndJoinsByValue` in `src/sql/jobs/jobs_test.cc`.
