# A retry repeated a setval that preceded its request ID

- Found by: the developer of the fix in `bug-setval-from-old-snapshot.md` (a model).
- Symptom: The retry of `BEGIN; SELECT setval(s, 50); INSERT … WITH (request_id = …); COMMIT`, sent a statement at a time, got 22023 and still reset the sequence, so key 51 was issued again.
- Cause: `setval` takes effect at once, and nothing shows at that time that the block is a retry.
- Fix: An interactive block whose first request ID follows a `setval` gets 0A000, or 22023 if the ID has committed. So it never commits, and has no retry.
  `ROLLBACK TO` also committed the `setval` in a view whose query had got 22023. That error now discards the savepoints.
- Rejected: Restoring the sequence when the ID arrives. Other sessions can draw repeated keys before then, and the connection can close.
- Open: A batch that arrives whole is not refused, because its retry changes nothing. A client that sends it again a statement at a time runs a `setval` without a request ID, which no server could tell from a new one (`tests/known_bugs/test_known_session_bugs.py`).
- Cost: That order of statements is refused. As after any error, a `setval` of an earlier round trip stays.
- Test: `test_first_request_id_of_a_block_cannot_follow_setval` and `test_retry_does_not_repeat_a_setval_after_its_request_id` in `tests/cluster/test_sequences.py`.
- Second fix: A tester of this fix (a model) undid the covering ID with `ROLLBACK TO`, and the call still counted as covered. Such a `ROLLBACK TO` now gives 0A000, and an undone ID covers no later call (`test_undone_request_id_does_not_cover_setval`).
  Another tester (a model) avoided that check with a `SET LOCAL` after the call. Only an earlier one now counts.
