# A retry depends on the wire format of an undone write

Open. An independent tester of the core's fixes (a model) found it, and made the measurements.

- Symptom: A block had a failed write that it rolled back to a savepoint. The first attempt sent its integer argument as binary, and the retry as text. The retry got 22023. It committed before fd01c0b.
- Cause: `make_failure_outcome` hashes the unconverted parameters.
- Attempts: None, since it was found just before the release. A fix could also hash the converted ones, as a request's own record does.
- Test: `test_retry_compares_the_arguments_of_an_undone_write_by_value` in `tests/known_bugs/test_known_write_bugs.py`, an expected failure.
