# The timeout of a read discarded the block's savepoints

- Found by: an independent tester of consensus (a model), before the release.
- Symptom: A `SELECT` of large values timed out in a block, and `ROLLBACK TO` gave 3B001.
- Cause: [The interrupt check in the VFS](handover-waits-for-page-reads.md) failed the read with an I/O error, for which SQLite rolls back the whole transaction. It spares a read-only statement only after `SQLITE_INTERRUPT`.
- Fix: The check returns `SQLITE_INTERRUPT`. Savepoint statements count as read-only too, so they are exempt from it, like `COMMIT` and `ROLLBACK`.
- Cost: One more call into SQLite for each step of a read. Not measured.
- Test: `test_timeout_in_the_read_of_a_large_value_keeps_the_savepoints`.
