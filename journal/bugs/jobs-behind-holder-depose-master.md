# Jobs that waited for one lock deposed the master

- Found by: an independent tester of locks (a model).
- Symptom: With 40,000 jobs behind one idle holder, the master lost its term, and all clients lost their locks.
- Cause: Each waiting job holds its table's key in the lock table, and a grant or a release takes time linear in a key's holders, on the network thread. The waiters could also fill the window of the job scheduler.
- Fix: While 1,024 tasks wait for locks, a further job is deferred or evicted, as after a local failure.
- Cost: Such a job is executed again about once a second until it can join the queue, so it loses its position in the order of arrival.
- Test: `test_jobs_behind_a_holder_stop_neither_it_nor_other_jobs` in `tests/cluster/test_lock_waiters.py`.
