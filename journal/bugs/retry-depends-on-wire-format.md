# A retry depended on the wire format of an undone write

- Found by: an independent tester of the core's fixes (a model).
- Symptom: A block had a failed write that it rolled back to a savepoint. The first attempt sent its integer argument as binary, and the retry as text. The retry got 22023. It committed before fd01c0b.
- Cause: `make_failure_outcome` hashed the unconverted parameters.
- Fix: Like a request's record, the outcome has a fingerprint of the raw arguments and one of the converted ones, and either may match. Each argument is converted on its own, since an invalid one may be the reason for the failure.
- Cost: Such a write's arguments are converted twice. Its outcome takes 12 bytes instead of 16.
- Test: `test_retry_compares_the_arguments_of_an_undone_write_by_value` in `tests/cluster/test_request_ids.py`.
