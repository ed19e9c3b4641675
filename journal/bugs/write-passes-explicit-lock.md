# A write passed an explicit lock, and a locking clause on the master locked nothing

- Found by: a review of the manual (a model).
- Symptom: A plain write passed `FOR UPDATE` after 1 s, beyond its 64th row, or as a long command, and the holder got 40001. `LOCK TABLE` stopped no write, and `FOR KEY SHARE` no deletion. `SKIP LOCKED` in a procedure outside a block returned a held row.
- Cause: The master did not know which holders had asked for their locks, and gave every write the limits of an implicit lock. Without a probe, the lock function accepted each row.
- Fix:
  - A holder is explicit or implicit. A client that asks for a row that it holds implicitly tells the master.
  - While the master tracks writes, an execution lists every row and table that it writes, with PostgreSQL's mode. It is not installed while another client has a conflicting explicit lock. It waits without a worker, and fails at `lock_timeout` or in a deadlock.
  - A write whose client holds no lock never gets 40P01: it gives up its positions in the queues, and waits anew. So a job does not fail for a deadlock.
  - A locking clause in an atomic command adds its rows to that list. For `SKIP LOCKED` and `NOWAIT` the master answers from its lock table, and logs the answer. A query that meets such a clause in a function goes to the master.
- Still open: Schema changes and a large `COPY` do not wait, and the locking clause of a view or a trigger takes no lock. See `tests/known_bugs/test_known_lock_bugs.py`.
- Cost: Nothing while no row is locked, except a logged answer for each row of `SKIP LOCKED` or `NOWAIT` in an atomic command. Otherwise 24 bytes for each updated row. A write that waits is executed again.
- Test: `tests/cluster/test_locked_writes.py`.
