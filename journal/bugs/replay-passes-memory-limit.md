# Replaying large commands took a follower past its memory limit

- Found by: an independent tester of the fixes (a model), whose jobs of 26 MB took one of three nodes to 438 MiB with a limit of 256 MiB.
- Symptom: A follower that caught up on 40 such commands peaked at up to 396 MiB after a pause, and 429 MiB after a restart. Twelve concurrent reads took a node to 557 MiB.
- Cause: `randomblob` built its value before anything counted it. Entries that run ahead already had a small limit, but each failed only after it had allocated 26 MB.
- Fix: It reserves working memory first. The follower now peaks at 126 to 131 MiB. With `upper`, `format`, `string_agg`, `JSONB` numbers or large patterns in its place, the peak was at most 130 MiB.
- Relative: Of the attempts that wait for a slow entry, only the pages counted toward their 16 MiB, and not the records. Request IDs with large results took a follower to 214 MiB, where it refuses large requests. It now peaks at about 100 MiB.
- Rejected: Making every entry but the oldest wait for the pool. The pool never saw this memory.
- Cost: None was measured. Fewer entries with large records run ahead.
- Test: `tests/cluster/test_replay_memory.py`, and `test_value_counts_while_it_grows` in `tests/cluster/test_memory_caches.py`.
