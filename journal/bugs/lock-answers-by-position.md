# A commit repeated a statement with the lock answers of other rows

- Found by: independent testers of transactions and of applications (models).
- Symptoms, each acknowledged without an error:
  - `UPDATE … WHERE account = 7 AND pg_try_advisory_xact_lock(account)` changed a row that another client had inserted meanwhile, and not the one that the block had seen. A `sum` with that condition allowed write skew.
  - `INSERT INTO orders VALUES (7, find_free_coupon())`, with `SKIP LOCKED` in the function, stored NULL. `SELECT lock_account(1)` locked nothing.
  - Outside a block, `INSERT … RETURNING pg_try_advisory_lock(id)` locked a key that no row got, and `INSERT …; UPDATE … SKIP LOCKED` skipped its own row.
- Causes:
  1. The replay consumed one recorded answer for each call of a key, and took a missing one for "false".
  2. Only a statement whose own tokens named a lock got a probe. Without one it accepted each row and recorded nothing, so the replay skipped all.
  3. The run that only acquires a command's locks dropped its drawn keys, random seed and time.
- Fix:
  1. `ReplayedLockAnswers` serves answers by function, table, key and mode. Only calls that change a session's count are consumed. A missing answer of an advisory function gives 40001.
  2. A lock function that finds no probe fails, and the session repeats that statement with one. So the execution decides, and functions, views, triggers and defaults all take their locks in a block.
  3. That run keeps its inputs. A command whose client has had no result starts again after a conflict, which also covers locks that a change of master has ended.
- A missing answer of `SKIP LOCKED` is not always a conflict. A worker that claims up to 10 rows of a short queue would then never commit while rows arrive, and PostgreSQL commits it.
  The replay skips an unknown row only if it also meets every row that the first execution took, and that execution ran to its end. The result is then exactly what the client saw, and each skipped row is a concurrent writer's.
- Rejected: a probe for every statement of a block. Each would need a run of its own, to be repeatable alone, and most blocks lock nothing.
- Cost: A statement whose text hides its lock runs twice, with a replay of its block between. A queue on `pg_try_advisory_xact_lock(id)` gets 40001 if a new row precedes the claimed one.
  A command outside a block is copied once for its repetition.
- Test: `tests/cluster/test_lock_replay.py`, and `test_batch_that_loses_its_locks_in_a_failover_starts_again` in `tests/cluster/test_locks.py`.
