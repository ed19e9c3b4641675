# Temporary files were read without a check

- Found by: a review of the code's assumptions about Linux, and an independent tester of known faults who reproduced them (models).
- Symptom: After one failed write-back, a large `COPY` committed a value with a block of zeros on every node. A `SCROLL` cursor and a sort on disk returned wrong bytes, and an old snapshot read a still older version of a page.
- Cause: These files are never flushed, so Linux reports a failed write-back to nobody. The block then reads as zeros, or as its earlier contents.
  Only two users had checksums, both inside the file, and that of the old pages also accepted an earlier version in a reused slot.
- Options: A flush before the first read would report the failure, but would send every sort to the disk, and catch no later damage. A checksum inside the file cannot tell an earlier valid block from the current one.
- Fix: `BlockChecksums` keeps 4 bytes for each block in memory. `TemporaryFile` and SQLite's temporary files both use it, and the two checksums inside files are deleted.
  A `COPY` parses a mapping of its file, so it checks each range *after* it has parsed it, and before it sends the rows. A lost block reads correctly until it is evicted, so a check before the parse would prove nothing.
- Cost: One hash of each block in each direction, a second read of a `COPY`'s file from the page cache, and memory of at most 0.1% of a file's size.
- What remains: An unreadable sector under the mapping of a `COPY` should end the node with SIGBUS, which loses nothing. That was not reproduced.
- Test: `tests/cluster/test_lost_write_back.py`, and `src/base/block_checksums_test.cc`.
