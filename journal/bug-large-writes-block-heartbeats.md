# Large writes kept a follower from answering heartbeats

- Found by: a run of `test_large_writes_never_overflow_the_link_to_the_master` under the [thread sanitizer](thread-sanitizer.md). It failed in 3 of 3 further runs.
- Symptom: The follower that took 40 writes of 16 MiB was silent for 15 s. The master lost its quorum, each new term repeated the silence, and the writes got 40003.
- Cause: The network thread sent all unsent writes, up to 192 MiB, in one turn, and again in each new term. It copied each three times: into the message, when the message grew, and into the link's queue.
  It waited for no lock. A profile showed 90% of its time in page faults on the sanitizer's shadow memory, so that one copy took seconds.
- Fix: A flush stops after 8 MiB, and the next one continues. A write is copied once.
- Cost: A backlog of large writes leaves at 8 MiB or more for each tick of 5 ms.
- Test: `WriteTrackerTest.SendsOneLargeWriteInEachFlush`.
- Still open: Under the thread sanitizer, the cluster test failed in 2 of 2 runs after the fix, with elections and 57P03. The network threads of the origin and of the master still copy
  each write once, which probably outlasts the election timeout there. Release builds pass.
