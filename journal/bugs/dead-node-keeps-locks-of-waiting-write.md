# A dead node kept its locks while one of its writes waited

- Found by: an independent tester of locks (a model).
- Symptom: A block held a lock, its `COMMIT` waited for another client's row, and its node was killed or cut off. Its locks stayed until that row was released. The row's holder could get 40P01 against the dead client.
- Cause: A connection keeps its locks until its write has a log entry. That took at most a second, until writes began to wait for explicit locks without a limit.
- Fix: The end of a lease ends the waits of its writes, and they start no other. Such a write gets the error of a lost lock if it still meets a holder.
- Cost: None on the path of a write that does not wait.
- Test: `test_node_loses_its_locks_while_its_commit_waits` in `tests/cluster/test_lock_waiters.py`.
