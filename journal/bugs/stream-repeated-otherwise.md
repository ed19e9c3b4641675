# A commit repeated a streamed query otherwise than it ran

- Found by: an independent tester of transactions (a model).
- Symptom: An error after the first 256 KiB was not verified after `ROLLBACK TO`, which allowed write skew. A block that streamed `uuidv7()` and wrote always got 40001.
- Cause: The digest of a stream had no errors, and the inputs of a stream restarted the count of clock calls.
- Fix: An error counts as the last batch, unless it is a limit or an interrupt. The stream takes over the count.
- Cost: None.
- Test: `tests/cluster/test_lock_snapshots.py`.
