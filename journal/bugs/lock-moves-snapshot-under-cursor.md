# A lock moved a block to a newer snapshot, and its reads were not verified

- Found by: independent testers of transactions and of applications (models).
- Symptom: A block with a cursor over 256 KiB took a lock, saw half of a transfer, and committed. A read-only block did so after it had read through a function beside an advisory lock.
- Cause: The move verifies only the batches that a stream has produced, and a commit without a write verified nothing. A read-only block counted a locking statement as reading nothing unless its text had the word `from`.
- Fix: A block that moves beside an unfinished stream commits through the master, which repeats the stream as far as it was read. Where no commit can do that (a held cursor, a read-only block or role), the move gives 40001. A read-only block keeps its locking statements, and replays them.
- Rejected: 40001 for every move beside a stream. Under load most locks need a newer snapshot, so a loop over a cursor that locks rows would never finish.
- Cost: Such a commit takes a log entry.
- Test: `tests/cluster/test_lock_snapshots.py`.
