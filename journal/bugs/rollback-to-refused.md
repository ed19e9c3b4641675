# psycopg reported success after a refused ROLLBACK TO

Found by an independent tester of the clients (a model).

**Symptom.** Under memory pressure a transaction ended without an exception and without its rows.

**Cause.** `ROLLBACK TO` got 53000, which psycopg only logs. `COMMIT` then answered with the tag `ROLLBACK`, which it ignores.

**Fix.** An open block's savepoint statements are exempt from the memory check, and `COMMIT` after a failed `ROLLBACK TO` gives 25P02.

**Cost.** Savepoints can use memory past the limit, up to their maximum depth. The test covers only the 25P02.

**Test.** In `tests/cluster/test_session_state.py`, failing on 2843095: `test_commit_fails_after_a_failed_rollback_to`.
