# After an accepted loss, the records were ahead of the log

- Found by: an independent tester who reproduced the known bugs (a model).
- Symptom: A single node with a damaged log accepted no login after `has_lost_commits` was deleted. After further restarts, a job committed four times, and a resent insert was acknowledged without a row.
- Cause: The record store flushes when its buffer is full, so it held entries that the log had lost. Nothing could undo them, and record writes below its index were dropped.
- Fix: Before the store writes past a page checkpoint, it exports that state by hard links. Every start reverts to the export, so pages and records replay from one index. Records without an export, as just after a snapshot, make a master whose log ends before them exit with an error. Deleting the later records was considered, but it cannot bring back a job that a lost entry had completed.
- Cost: One RocksDB checkpoint (hard links and a copy of its MANIFEST) for each page checkpoint, on a background thread; not measured. Compacted tables are freed one checkpoint later.
- Test: `test_accepted_loss_also_drops_the_request_ids_of_the_lost_entries` and the next test in `tests/cluster/test_untrusted_files.py`; `RevertsToTheLastCompletedCheckpoint`.
