# A block's first query missed writes that were acknowledged before it

- Found by: independent testers of the clients and of recovery (models).
- Symptom: After `BEGIN; SAVEPOINT s`, the first `SELECT` did not see a later commit. PostgreSQL takes its snapshot at that query.
- Cause: `SAVEPOINT` and the check of a request ID open a snapshot, which was kept if it had been linearizable then.
- Fix: A linearizable first query always replaces an unused snapshot. That repeats the check of the request ID, so its 22023 can now come before `COMMIT`, and `test_rollback_to_keeps_the_request_id` accepts it there.
- Cost: One more read index in such blocks.
- Test: `test_first_query_of_a_block_sees_earlier_writes` in `tests/cluster/test_session_state.py`.
