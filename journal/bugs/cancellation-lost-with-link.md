# A cancellation was lost while the link to the master was down

- Found by: an independent tester who checked recorded histories (a model).
- Symptom: A long insert was cancelled during a partition of 1.5 s without an election. Its client got 40003, and the insert committed 17 s after the link was back.
- Cause: The origin sent a cancellation once, and only if it had a master. It relied on sending the write again with a timeout of 0, which the same master skips as a duplicate.
- Fix: The origin keeps a cancellation until a later write of its own is in the log, and sends it again on each new link, ahead of the writes. This also covers disconnections, and cancellations that a broken link lost.
  It carries the number of the origin's last write at its time. The master ignores it once a later write has arrived, so a copy cannot stop the connection's next command.
- Cost: One message for each cancellation instead of one for each flush, and one comparison for each write.
- Test: `CancellationWaitsForTheMaster` and the two tests after it in `src/node/write/write_tracker_test.cc`.
