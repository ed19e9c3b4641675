# A unique index refused duplicates before its commit

- Found by: A review of the known issues (a model). The deadlock was found by reading, and was not reproduced.
- Symptom: A write got 23505 from an index that was later rolled back, and even with `ON CONFLICT DO NOTHING`. The commit of a load could wait for ever for the row lock of a write that waited for the load.
- Cause: The hidden index can only refuse a duplicate. The lock table did not know that a commit's wait for rows could close a cycle through a load.
- Fix: A command or job waits until a schema change ends the build, and then runs again. A statement that cannot wait gets 40001. A commit that changes the schema counts as a loader in the lock table, and stops waiting in a cycle.
- Cost: A duplicate now waits for as long as the build takes, or until its `lock_timeout`.
- Test: `tests/cluster/test_deferred_long_checks.py`.
