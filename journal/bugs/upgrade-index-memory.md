# An upgrade held each rebuilt index in memory

- Found by: an independent tester of the operator's tools (a model).
- Symptom: A node with a large partial index passed its `memory_limit` during the upgrade.
- Cause: `REINDEX` is one transaction. Its written pages stayed in memory until the checkpoint, and so did SQLite's rollback journal.
- Fix: An offline page store takes buffers past 128 MiB from a shared mapping of a temporary file, and the journal is a temporary file. That also covers the one atomic step from 279b3df, and `import`.
- Rejected: Checkpoints inside a `REINDEX` would leak pages in a crash. A mapping with readahead had a peak resident size of 606 MiB for an index of 550 MB, because of its large folios.
- Cost: The changed pages are written up to twice more, and need that disk space. An import checkpoints every 48 MiB instead of 128.
- Test: `tests/upgrade/test_memory.py`.
