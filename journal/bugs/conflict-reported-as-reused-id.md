# An identical retry got 22023 in place of 40001

- Found by: an independent tester (a model).
- Symptom: a block had a write with a request ID, a read, and a write that `ROLLBACK TO` undid. If the row that it read changed during its retry, `COMMIT` gave 22023. A retry that also had a write with a new ID lost that write, since 22023 says that the request has finished.
- Cause: after any error, `RetryGuard::would_refuse` counted every remaining write without an ID, and ignored the remaining savepoint statements.
- Fix: it follows them, and counts only the writes that would stay. One case keeps the old rule: if the failed statement is itself such a write, and its error is not 40001, that error would make the client take a committed block for a failed one.
- Rejected: never replacing 40001. A retry with a write that stays must get 22023 even when its first attempt commits during the block.
- Test: `test_conflict_of_a_retry_with_an_undone_write_is_no_reused_id` in `tests/cluster/test_request_ids.py`.
