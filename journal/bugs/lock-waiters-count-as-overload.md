# Writes that waited for a lock made their node refuse all writes

- Found by: an independent tester of locks (a model).
- Symptom: While 128 connections of one node waited for an idle holder, that node refused the writes of every table with 53000.
- Cause: The overload controller takes so many connections without a completion for a stall, and the waiters then filled its window. The master reported only the waiters for a large `COPY` as no load.
- Fix: It reports the waiters for a lock too, up to a quarter of its queue's bytes. Later ones count against their node's limits, which bounds their memory.
- Cost: While waiters come and go, the master lists them and sends each node a message every 40 ms. This was not measured.
- Test: `test_writes_behind_a_holder_do_not_count_as_overload` in `tests/cluster/test_lock_waiters.py`.
