# COMMIT dropped a write inside a view

Found by independent testers of the clients and of client histories (models).

**Symptom.** A block selected from a view that calls `enqueue`, got job IDs and `COMMIT`, and no job existed. Beside a committed request ID, the same query queued its job on each retry.

**Cause.** Only a statement's own tokens decided whether it was a write.

**Fix.** Every write passes `check_may_write`, which now counts its calls. The commit and the retry guard use that count.

**Cost.** One increment for each check. An old log entry that repeated such a job now gives 22023 when replayed.

**Test.** In `tests/cluster/test_session_state.py`, failing on 2843095: `test_block_commits_a_write_in_a_view`, `test_retry_does_not_repeat_a_write_in_a_view`.
