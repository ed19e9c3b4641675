# Statements that arrived with a lock got 40001 after its wait

- Found by: an independent tester of transactions (a model).
- Symptom: `BEGIN; SELECT n …; SELECT … FOR UPDATE; …` in one query got 40001 if `n` changed during the wait. In such runs, a function that calls `nextval` got 25006, and 55P03 undid an earlier `setval`.
- Cause: The earlier statements were verified on the new snapshot, although no client had their results. The run with locks also dropped the permission to become a write, and its calls of `setval`.
- Fix: The run starts again on the new snapshot, and pins the awaited locks meanwhile, so the client keeps its turn. It escalates and commits its `setval` as other runs do.
- Cost: The earlier statements run a third time. A run that has changed a session lock outside a write still gets 40001.
- Test: `tests/cluster/test_lock_snapshots.py`.
