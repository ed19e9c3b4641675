# One clause's `SKIP LOCKED` or `NOWAIT` applied to all locked tables

- Found by: independent testers of transactions and of applications (models).
- Symptom: `FOR UPDATE OF tasks SKIP LOCKED FOR SHARE OF accounts` skipped a task whose account was locked.
- Cause: The translation made one call for each row, with the highest policy.
- Fix: It makes one call for each policy, and that of `SKIP LOCKED` comes first.
- Cost: Such a query needs a request for each policy.
- Test: `tests/cluster/test_lock_snapshots.py`.
