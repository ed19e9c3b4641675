# A block lost its request ID and committed twice

Found by independent testers of the clients and of client histories (models).

**Symptom.** After `ROLLBACK TO` or a second `SET LOCAL`, each retry of a block committed again.

**Cause.** The ID was an ordinary setting, and only its last value was recorded.

**Fix.** `ROLLBACK TO` keeps the ID. Changing or resetting it gives 25001.

**Cost.** A program that sets two IDs in one transaction gets an error.

**Test.** In `tests/cluster/test_session_state.py`, failing on 2843095: `test_rollback_to_keeps_the_request_id`, `test_request_id_cannot_change`.
