# Arguments reached a job or a `CALL` without their types

- Found by: an independent tester of writes (a model).
- Symptom: In America/New_York, `enqueue($1, $2)` read a local time as UTC, and so did `CALL p(gen_random_uuid(), $1)`. A boolean reached a `TEXT` parameter as `1`, and a `NUMERIC` column as `1.2e-07`. A computed `NUMERIC` reached a `BIGINT` through a double.
- Cause: There were four conversions: for literals, for the parameters of a plain `CALL`, for other expressions, and for jobs. The executor saw only stored forms, and the translator knew the procedure only if its name was a constant.
- Fix: All use `convert_argument`, with the expression's type and the session's zone. `enqueue` gets the types in a prefix of the procedure's name, unless they equal the parameters' types.
- Cost: None measured. A trigger or view of an earlier release passes no types until it is created again.
- Test: `test_argument_is_converted_from_its_type` in `tests/cluster/test_value_types.py`.
