# Concurrent large writes stopped all writes at a follower

- Found by: an independent tester of replication (a model).
- Symptom: With a `memory_limit` of 24 GiB, 20 of 40 writes of 16 MiB had no reply, and the link to the master closed at each reconnection.
- Cause: Outstanding writes could take 1/64 of the limit, more than the link's queue holds, and a reconnection queues them all.
- Fix: Outstanding writes are limited to 192 MiB, so that they fit the queue with one more command.
- Cost: Above a `memory_limit` of 12 GiB, large writes get 53000 sooner.
- Test: `test_large_writes_never_overflow_the_link_to_the_master` in `tests/cluster/test_stalled_requests.py`.
  It first forbade any overflow, and failed on a busy machine after an election: each term sends the writes again, and the one closure that discards the obsolete copies is intended. It now allows one for each new term, and none otherwise.
  An independent tester (a model) showed that counting log lines was too weak, since they are rate-limited. It counts connections.
