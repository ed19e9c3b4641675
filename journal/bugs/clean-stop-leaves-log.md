# A clean stop left entries to replay

- Found by: an independent tester of the log's re-execution (a model).
- Symptom: All nodes got SIGTERM while jobs ran, and exited with 0. With other library results, none served again.
- Cause: A node took batches until it exited, and the master sequenced jobs that no quorum was left to commit.
- Fix: A stopping follower asks the master to release it, then takes no more batches, waits for their commit and checkpoints. If the voters that
  stay are no quorum, the master first pauses and commits its log. A stopping master commits its log before it resigns.
- Cost: a heartbeat interval and a second checkpoint in each stop, and up to 2 s more without a quorum. A node that cannot learn the outcome of
  its last batches keeps them, and says so.
- Test: `tests/cluster/test_clean_stop.py`, `tests/simulation/shutdown_test.cc`.
