# A change of a locked row's key closed a deadlock that nobody detected

- Found by: an independent tester of transactions (a model).
- Symptom: Two blocks waited without end.
- Cause: The holders of the old key joined a key that had waiters, and only a new wait searched for cycles.
- Fix: The change searches from each waiter of the new key.
- Cost: None.
- Test: `KeyChangeThatClosesCycleFailsItsWaiter` in `src/node/locks/lock_table_test.cc`.
