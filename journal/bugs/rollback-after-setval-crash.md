# A pipelined ROLLBACK after setval aborted the node

Found by an independent tester of the clients (a model).

**Symptom.** With unsent replies, the check `queue_.empty()` failed.

**Cause.** `commit_sequence_updates` rendered the open reply without waiting for earlier ones.

**Fix.** It waits, as the other callers do.

**Cost.** The rollback waits for a slow client.

**Test.** In `tests/cluster/test_session_state.py`, failing on 2843095: `test_rollback_after_setval_waits_for_unsent_replies`.
