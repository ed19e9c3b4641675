# Settings that would change PostgreSQL's answer were ignored

- Found by: a review of the documents.
- Symptom: After `SET search_path = tenant`, statements still used `public`. `extra_float_digits = 0` and `IntervalStyle = sql_standard` had no effect either.
- Cause: These settings accepted any text, because drivers send them.
- Fix: Each accepts only the values under which Quorate's answers are PostgreSQL's, and the empty path of `pg_dump`.
- Cost: None.
- Test: `test_setting_that_would_change_answers_is_refused` in `tests/cluster/test_value_types.py`.
