# A silent non-voter in another site kept its locks for 5 s

- Found by: an independent tester of consensus (a model).
- Symptom: The manual promises 2 s.
- Cause: A lease outlasted its timeout while the node answered pings, and such a node counts as reachable for three intervals of 2 s.
- Fix: Only a voter's pings extend a lease.
- Cost: A non-voter loses its locks if a large write delays its heartbeats for 2 s. Its clients then get the errors of a lost lock.
- Test: `test_paused_non_voter_loses_its_locks_as_soon_as_a_voter` in `tests/cluster/test_locks.py`.
