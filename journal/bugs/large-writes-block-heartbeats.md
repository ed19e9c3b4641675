# Large writes caused elections

**Found by** a run of `test_large_writes_never_overflow_the_link_to_the_master` under the [thread sanitizer](../thread-sanitizer.md).

**Symptom.** The follower that took 40 writes of 16 MiB was silent for 15 s. The master lost its quorum, each new term repeated the silence, and the writes got 40003 or 57P03.

**Causes**, from `perf record` of CPU time and context switches:

1. The network thread copied each write and each batch whole, when it encoded, queued and decoded it. Under the sanitizer a copy faults in its shadow memory,
   and the follower's thread spent up to 6.2 s in such faults between two samples of network I/O. It waited for no lock.
2. Without those copies, one of five runs still had an election, because the follower reported that it could not vote. Its log thread was busy for seconds, copying a byte at a time.
   That thread also reported a backlog of batches only after the last, although the timeout of a flush allows only for the oldest batch's size.

**Fix.** A write or batch of 256 KiB or more is an *attachment*: a frame of its own, which the sender writes from the shared value and the receiver reads into its final buffer.
The log thread copies with `memcpy`, and reports each frame. Under the sanitizer, five of five runs then had no election.

**An attempt that did not suffice.** A flush of unsent writes stops after 8 MiB. The test still failed in 3 of 3 runs. The limit remains for smaller writes.

**Cost.** One more small allocation for each write at its origin, and one at a remote master. The effect on the burst was not measured alone.

**Tests.** That cluster test under the sanitizer, `MessageTest.LargePayloadIsAnAttachmentThatIsNeverCopied`, `FramingTest.DoesNotCopyAttachments`,
`LogWriterTest.ReportsEachLargeBatchOfABacklog` and `WriteTrackerTest.SendsOneLargeWriteInEachFlush`.
