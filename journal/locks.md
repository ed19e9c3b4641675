# Row locks and advisory locks

## Problem

`FOR UPDATE` was accepted and locked nothing. Eight workers that locked, checked, paid and marked a row all paid. On a hot row four of five blocks got 40001, which Django and Rails
do not retry, and a far site's blocks starved (`bugs/far-block-starves.md`). Migration tools need advisory locks, which did not exist.

A block runs on its client's node, on a snapshot, and the master repeats it at `COMMIT`. Locks had to fit that design, and cost nothing to commands that take none.

## Where locks live

| option | consequence |
| --- | --- |
| in the log | They survive a failover. But each lock and release is a commit, every node executes them, and a dead client still needs a lease. |
| **in the master's memory, under a lease for each node** | A lock costs one round trip to the master, or none in its site. A failover loses them, which the interface allows if the client gets an error. |

The lease's timeout only frees locks. Safety comes from two checks without a clock. Each write of a holder carries its lease's number, and the master refuses a write whose lease has ended.
A release that the client relies on, by `pg_advisory_unlock` or a `COMMIT` without a write, runs beside a read index, which proves that the master was still current.

Messages are never sent again: a broken link ends the lease at both ends. Resending would need numbered streams in both directions, to spare an error that clients must handle anyway.
They share the channel of the writes. On the control channel, a release could pass an earlier write whose outcome was unknown.

## How a statement gets its locks

| option | consequence |
| --- | --- |
| wait inside the SQL function | It holds a thread for each waiter, and the rest of the statement reads the snapshot from before the wait. |
| a second query for the keys | `ORDER BY random()` and correlated subqueries select other rows. |
| a filter in `WHERE` | With a sort it locks every candidate, so `ORDER BY … LIMIT 1 SKIP LOCKED` locks the whole queue. |
| **run, assume that each lock is granted, acquire them, and run again if needed** | below |

The translation adds each locked table's key to the query, and wraps it in another that reports each finished row. An execution only records its calls in a `LockProbe`. The session then asks the master.
The grant names the index of the lock's last writing holder. If the snapshot is older, the block replays its statements on a new one, as the master would, and runs the statement again.
The master keeps those indexes in 65,536 buckets, so a block of n uncontended locks does not take n² time.

A block's first statement finds its locks on a stale snapshot, and then awaits the grant and its read index together.

## Release

Releasing after the commit's outcome would add a round trip to each handover, and a client's `NOWAIT` could fail after the holder's `COMMIT` had returned. So the write carries the release,
and the master applies it when the write has its log entry. The next holder then waits for that index to commit, in parallel with the first holder.

## SKIP LOCKED

Asking for the first free row of a stale snapshot makes all workers ask for the same one, and a far worker always asks for rows that are finished. So a second execution lists 32 further candidates, and
the master picks the first free ones that nobody has released since that snapshot. At `COMMIT` the master skips every row that the block did not lock, so a row that arrives meanwhile is no conflict.

## Blocks that update one row

A block that only runs `UPDATE … SET n = n + 1` already succeeded: the master repeats it, and the tag is the same. It conflicts once the client has seen the value.

| option | consequence |
| --- | --- |
| lock every updated row | One more round trip for each `UPDATE`. Blind increments would drop from any rate to one for each round trip. |
| retry inside the server | Impossible after the client has the value. |
| lock after a conflict on that row | The first clients still get errors. |
| **lock for `RETURNING`, in the first query or if the statement reads a column that it assigns** | Free in the first query. Other updates, such as an ORM's `SET name = $1 RETURNING *`, pay nothing. |

The interface says that a transaction takes only the locks that it asks for, so this lock must not be able to hang or fail a statement. It is dropped after 1 s without a handover.

Two more patterns were added to that rule:

- A first query whose condition tests a column that it assigns, as in `SET state = 'paid' WHERE state = 'new'`. Without a lock, every worker saw one row updated, and all but one failed at `COMMIT`. A hot conditional
  decrement now runs once for each round trip, as in PostgreSQL; before, it had no such bound, and failed only at zero.
- An increment that a later statement reads back. The lock is taken at that read, which costs a round trip. pgbench does this in every transaction, so a connection remembers the table, and its next block locks at its first query.

## Blocks that race for one key

Django's `get_or_create` inserts in a block of its own, and expects 23505 from the loser of a race. The loser got 40001 at `COMMIT`, which Django does not retry. So did `ON CONFLICT DO NOTHING`, an upsert with
`RETURNING id`, two deletions of one row, and `update_or_create`.

| option | consequence |
| --- | --- |
| `COMMIT` reports the 23505 of the repetition. | A client that catches it around the `INSERT`, and retries 40001, gets an error that it does not handle. It does nothing for the other patterns. |
| Every `INSERT` locks its keys. | One more round trip for each. |
| The first statement runs, locks and runs again, as an `UPDATE` does. | Each execution draws a serial key, so keys would go 2, 4, 6, and each draw may wait for a reservation. |
| **A *trial* execution of the first statement finds the keys.** | It runs on the node's own snapshot, draws nothing, and stops if it is not short. The locks share the round trip of the read index. |

A connection remembers the last table that had no key to lock, and skips the trial there. A plain `INSERT` does not lock its primary key: that key is nearly always new, and every inserting block would pay for a trial and a lock.

With 200 pgbench clients on three nodes of a busy machine, the trial and its lock raised a block's CPU time from 215 to 329 µs on its node, and from 81 to 103 on the master. Its latency stayed, at 40 and 41 ms.

`update_or_create` reads the row's absence first, so a lock at its `INSERT` comes too late. The front end does not know which key a query has searched, but racing calls send the same text and parameters, and their hash is the lock.

Six Django 3.2 clients, one at each node, raced for ten keys. These are the 40001s of 60 calls:

| call | before | after |
| --- | --- | --- |
| `get_or_create` on a unique column, with a serial key; with a UUID key | 30; 29 | 0; 0 |
| `update_or_create` | 48 | 0 |
| `bulk_create(ignore_conflicts=True)` | 49 | 0 |
| `delete` | 30 | 0 |
| an `F()` increment: alone, read back, or after a child's insert; `select_for_update` and `save` | 0 | 0 |
| `get_or_create` on the primary key | 27 | 27 |
| `get_or_create` inside `atomic` | 46 | 48 |
| `get` of the whole row and an `F()` increment, inside `atomic` | 40 | 40 |

The last two have read what the winner changes, so no serial order admits them.

## Mistakes in the first version

- **A statement could run for ever.** Each repetition opened a new snapshot and drew new random values, so a random advisory key needed another lock each time. By reading, so could the newest row of a fast-growing table; a test did not show that.
  Repetitions now keep their seed and time, and their snapshot unless a holder has written since. From its second request on, `SKIP LOCKED` may skip rows that have arrived meanwhile.
- **A waiter missed what the holder of an advisory lock had written on another connection,** as Flyway does. Every release of an advisory lock now counts as a write.
- **`SKIP LOCKED` replayed a block that had written,** so a loop of them took 1.5, 2.7 and 4.4 ms a row in its first, second and third 200 rows. A query that has not written runs again in place.
- **A lost session lock seemed confirmed** by a `COMMIT` without a write, and by an unlock that only lowered its count. Neither released anything, so neither asked the master. Both now do.
- **A trial execution took an advisory lock** that a default asked for, and the session kept it although the statement then gave 0A000. A trial now records only implicit locks.
- **`COPY` of a query and `CREATE TABLE AS` ignored a locking clause.** Only a statement that the classifier marks gets a probe.

## A row's identity

A lock's key had the table's name and a hash of the primary key, so a second client could lock the row after a change of either. The key now has the table's OID.

| option for a changed primary key | consequence |
| --- | --- |
| lock by rowid | It is the key in most tables. And concurrent blocks give their new rows the same rowid, so `SKIP LOCKED` would skip a block's own row. |
| such an `UPDATE` waits for the lock | The front end does not know the key's columns, and procedures, jobs and cascades take no locks. |
| the holder's `COMMIT` repeats its query | Both clients hold the lock until then, and a new row in the query's range gives a needless 40001. |
| **each execution reports the keys that it changes, and the master gives the holders the new key too** | The report travels with the sealed batch, so it arrives before any client can see the new key. |

The direct path gives no old value of a primary key beside the rowid, so a statement that assigns such a column runs on SQLite.

## Failed tries

`SELECT … WHERE pg_try_advisory_lock(id) LIMIT 1` took one round trip for each locked row. After its first refusal a statement now lists candidates, as for `SKIP LOCKED`, so 200 locked rows take four requests.

## Writes without a lock

A write that asked for no lock passed every holder. So a batch and a block that updated one account got their ledger keys out of commit order, and a far block starved beside single increments.

| option | consequence |
| --- | --- |
| The origin locks before it submits. | It does not know a procedure's rows, and every write would pay a round trip. |
| The master tries the write again every few milliseconds. | The lock passes from holder to holder with no gap, so the write starves instead. |
| The write takes the lock as a block does. | Each write then finds the row locked by the one before it, so one holder would start a queue that never ends. |
| **The write joins the queue in a mode that other writes share, and that stops no new write.** | All writes between two holders run together. |

The check happens where the attempt is installed, under one mutex with the grant. So either the write waits, or the grant carries its index. With the master's installed index in every grant, a block with n locks
would replay its statements n times under load, so the master keeps the last write's index in 65,536 buckets. Executions list their rows only from a grant until 10 s after the last one. Otherwise a write costs one compare-and-swap.

The commit of a holder waits in that holder's name. My first design gave it a name of its own, and then two transfers that each lock one account and update the other would have waited for the 1 s timeout.

PostgreSQL waits without a limit. The interface says that a transaction takes only the locks that it asks for, so this wait had the limits of an implicit lock. It now has them only behind an implicit lock: see `bugs/write-passes-explicit-lock.md`.

A master that stalled for 2 s took the silence for that of its nodes, and ended their leases. It now subtracts its own stalls. Only a unit test shows that case: with all nodes paused for 2.5 s, six times,
eight clients drew their numbers without an error both before and after. So the 40001 that they once got on an overloaded machine was probably a change of master, which loses the locks.
