# A block executed a statement whose request ID had expired

- Found by: an independent tester of client histories (a model).
- Symptom: In an interactive block, the retry of a committed request whose record had been removed got 23505 or P0001 from the rows of its first attempt, instead of 55000.
- Cause: Only the master compared an ID with the request horizon, and a block's error never reaches the master.
- Fix: The client's node compares each ID that it looks up with the committed horizon, after the lookup.
- Cost: One more record read for an expired ID.
- Test: `test_block_refuses_an_expired_id_before_its_statement_runs` in `tests/cluster/test_request_id_retention.py`.
