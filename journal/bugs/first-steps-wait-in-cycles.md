# The first step of a load or of a schema change could deadlock, and ignored lock_timeout

- Found by: An independent tester of long operations (a model).
- Symptom: Two blocks that each built an index and loaded the other's table waited for ever. So did a `COPY` that held a lock which the awaited transaction needed. `lock_timeout` ended neither wait.
- Cause: Only a transaction with a load was kept from waiting. The step's request had neither the timeout nor the lease through which the lock table sees a waiting write.
- Fix: A transaction that has a load or a change does not wait in such a step, so these form no cycle. The request has the timeout and the lease, and the holder of a change counts like a loader in the lock table. Steps never wait for row locks.
- Cost: Some transactions get 40001 or 40P01 although their wait would have ended.
- Test: `tests/cluster/test_load_identity.py`.
