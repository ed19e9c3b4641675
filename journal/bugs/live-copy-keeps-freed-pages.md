# A file copy of a running node served deleted rows

- Found by: an independent tester, from reading the code.
- Symptom: A node that started on such a copy returned 100 deleted rows instead of the 100 that had replaced them.
- Cause: [The earlier fix](live-copy-mixes-checkpoints.md) relies on page 1 to date the database file. With a [deferred write-back](../deferred-write-back.md), page 1 stays old while later checkpoints write reused pages directly into that file.
  A copy that read the file before those checkpoints, and the manifest and the journal after them, passed every check. The reused pages had their earlier contents, with valid checksums.
- Fix: A running node journals every page below the previous checkpoint's end. A copy has zeros for a later page, or is too short, and both are detected.
- Rejected: a second number in page 1, which needs another flush and another manifest for each checkpoint; and probing one directly written page of each segment at start, which misses a copy that overlaps a checkpoint.
- Cost: A reused page is written twice, like an updated one. It is not measured.
- Test: `test_copy_whose_database_file_precedes_its_journal_gives_no_deleted_rows` in `tests/cluster/test_untrusted_files.py`.
