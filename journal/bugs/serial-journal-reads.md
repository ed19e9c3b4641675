# A node that had fallen behind under load got its delta at 2 to 6 MiB/s

- Found by: a recorded history at 20,000 commands a second, on a machine with a load average of 105 to 143. Two nodes needed 146 s for deltas of 1.4 GiB, which ended only after the load. The limit is 90 s.
- Cause: Under load, a delta's pages are in the source's [journal](../deferred-write-back.md). `JournaledFile::read_at` read each page of a range with its own blocking read, and a copy spreads only whole ranges over threads.
  So a chunk took 256 reads in sequence. Samples of a second run showed the source's thread in those reads for 35 to 85% of the time, and at other times the receiver in `fdatasync` for 45 to 80%, since it flushed each MiB.
- Fix: A segment is sorted, so a range's pages lie close together in it, and now share one read. The receiver flushes a delta and record files every 4 MiB, and before it saves its progress.
- Result: One source sent 50 MiB/s to two receivers together, at a load average of 125. The run with 2 to 15 MiB/s had a load average of 230 to 260, so the two are not comparable, and neither change was timed alone.
- Test: `JournaledFileTest.RangeTakesOneReadForEachSegment`.

The history's other causes are in [writes-wait-for-snapshots.md](writes-wait-for-snapshots.md).
