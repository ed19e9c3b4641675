# A retry repeated a setval that preceded its request ID

- Found by: the developer of the fix in `setval-from-old-snapshot.md` (a model).
- Symptom: The retry of `BEGIN; SELECT setval(s, 50); INSERT … WITH (request_id = …); COMMIT`, sent a statement at a time, got 22023 and still reset the sequence, so key 51 was issued again.
- Cause: `setval` takes effect at once, and nothing shows at that time that the block is a retry.
- Fix: An interactive block whose first request ID follows a `setval` gets 0A000, or 22023 if the ID has committed. So it never commits, and has no retry.
  `ROLLBACK TO` also committed the `setval` in a view whose query had got 22023. That error now discards the savepoints.
- Rejected: Restoring the sequence when the ID arrives. Other sessions can draw repeated keys before then, and the connection can close.
- Cost: That order of statements is refused. As after any error, a `setval` of an earlier round trip stays.
- Test: `test_first_request_id_of_a_block_cannot_follow_setval` and `test_retry_does_not_repeat_a_setval_after_its_request_id` in `tests/cluster/test_sequences.py`.
- Second fix: A tester of this fix (a model) undid the covering ID with `ROLLBACK TO`, and the call still counted as covered. Such a `ROLLBACK TO` now gives 0A000, and an undone ID covers no later call (`test_undone_request_id_does_not_cover_setval`).
  Another tester (a model) avoided that check with a `SET LOCAL` after the call. Only an earlier one now counts.
- Third fix: A batch that arrived whole still committed, because its identical retry changes nothing. But a retry may be grouped otherwise, and a `setval` that arrives alone looks like a new one.
  So the executor now refuses the first attempt too, with 0A000 and no effect. That includes the statements that arrive with `COMMIT`, and a `SET LOCAL` that follows the call in one round trip.
  For the latter, a logged command has one more byte: the position of its `SET LOCAL`. Entries of earlier releases replay as before, so a batch that one of them committed is not protected.
  Tests: `test_first_request_id_of_a_batch_cannot_follow_setval` and `test_commit_refuses_a_request_id_after_setval`.
