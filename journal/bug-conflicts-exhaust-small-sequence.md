# Concurrent inserts exhaust a `SMALLSERIAL`

Open. An independent tester of the core's fixes (a model) found it, and made the measurements.

- Symptom: Eight autocommit clients each copied 1,000 rows three times. After 8,000 to 10,000 rows, every insert got 22003. One client at a time stored all 24,000.
- Cause: Each attempt that fails validation on the master draws new values. Only an announced long task reuses them (`master_attempts.cc`, `task_scheduler.cc`).
- Attempts: None, since it was found just before the release. A fix could reuse the values in every repeated attempt.
- Test: `test_concurrent_inserts_do_not_exhaust_a_small_sequence` in `tests/known_bugs/test_known_write_bugs.py`, an expected failure.
