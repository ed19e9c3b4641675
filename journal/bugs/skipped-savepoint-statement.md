# A skipped RELEASE or COMMIT changed the savepoints

Found by an independent tester of the clients (a model).

**Symptom.** After a reply that was too large, a skipped `RELEASE` had run, so `ROLLBACK TO` undid too much. A skipped `COMMIT` discarded the savepoints.

**Cause.** They ran together with the deferred statements before them.

**Fix.** Deferred statements are run and rendered before a savepoint statement and, if the block has savepoints, before `COMMIT`, `SET`, a session function and `DEALLOCATE`.

**Cost.** One more task on a reader thread. Those statements are verified at the commit, and can cause 40001.

**Test.** In `tests/cluster/test_session_state.py`, failing on 2843095: `test_rendering_error_skips_release`, `test_error_before_commit_keeps_savepoints`.
