# After a failover, a lock's waiter awaited an index that the log had discarded

- Found by: an independent tester of transactions (a model).
- Symptom: The waiter got 57P03 after 5 s, although its node served again after 1 s and the lock was free.
- Cause: A grant names an uncommitted index, and the statement went on waiting for it after the lease had ended.
- Fix: A snapshot request carries that index with its lease, and the read barrier drops it once the lease is lost. The statement then asks the new master.
- Cost: None.
- Test: `IndexOfLockIsAwaitedOnlyWhileItsLeaseLasts` in `src/node/read/read_barrier_test.cc`.
