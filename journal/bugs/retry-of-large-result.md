# The retry of a command with a large result got 54000

- Found by: an independent tester of the storage layer (a model).
- Symptom: The first attempt had committed, but 54000 says that nothing had.
- Cause: A command could record 128 MiB of results, and read only 64 MiB.
- Fix: It may record 96 MiB, which holds any one result, and read 97 MiB. A first attempt lowered the limit on recording to 63 MiB instead, and so refused results that the manual allows.
- Cost: A log entry can be 33 MiB larger.
- Test: `test_retry_reads_a_result_at_the_size_limit` in `tests/cluster/test_request_ids.py`; `ResultsThatARetryCouldNotReadAreRefused` in `src/sql/request_ids/request_record_test.cc`.
