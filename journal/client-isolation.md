# Five ways in which one client stopped the others

Each was reproduced with psycopg or libpq against `quorate dev`. Every figure is one run, on 32 cores with a load average of 100 to 170, so the times show only the order of magnitude.

| steps | before | after |
| --- | --- | --- |
| 40 clients insert one duplicate key each; 1,500 tables | 20.1 s; another writer saw a gap of 8.4 s and 616 refusals | 0.08 s; a gap of 0.03 s |
| `SELECT count(*) FROM pg_class` in that schema | 1.5 s | 0.09 s |
| a login beside 70 endless reads | closed by the login timeout | succeeds |
| a login beside 2,048 idle blocks | refused | succeeds |
| 8 clients read 500,000 rows 6 times each; 512 MiB | 38 of 48 get 53000 | all succeed, in 10.6 s |
| one statement queues 2,500,000 jobs; three nodes | two elections, a gap of 11.5 s, 15 failed writes | no election or failed write; **still a gap of 7.5 s**, and one read with 57P03 |
| a job queues three copies of itself, for 60 s | 3,620,000 pending, and growing | at most 1,001,037 in ten samples |

## Constraint names

`sqlite_schema` has no index, so `find_table` scans it, and the catalog called `find_table` for each table. A violation now loads only the table concerned. For a foreign key, it
loads the written tables and those that refer to them. The catalog's listing records each table's rowid, where `find_table` then starts its scan.

## Slow reads

Three options were considered, and only the last was built.

- A thread for each read. The worker pool scans its threads at every wake-up, so one burst would slow all later reads.
- Refusing slow reads past a limit. One connection may pipeline 256 reads, which used to succeed.
- A permit for each slow statement, and more threads than permits. A read that gets none has no effect to undo, so it gives up its thread and snapshot, and starts again with a permit.
  That wastes its first 10 ms, once.

A block's statement cannot start again in general. Blocks have their own permits, and past them a statement is refused after 1 s.
A statement that makes no interrupt check, such as one long function call, still holds a thread without a permit.

## Large reads

Letting the oldest read overdraw the pool would break `memory_limit`. Leasing the whole pool for it would refuse every large write meanwhile. Waiting inside the allocator deadlocks,
because each waiter holds a part. So a read fails, which frees its part, and repeats alone. Only if that fails too are other reads preempted. Preempting whenever a read waits could keep the
queue from ever emptying, since every read over 256 KiB would join it.

## A long apply

The health check took 5 s without a new applied index for a hung disk. One entry's records are one RocksDB write, which reports no progress, and which must stay atomic. A thread
that waits for a disk uses no CPU time, so the check now counts 250 ms of the apply thread's CPU time as progress.

The gap remains: entries are applied in order. In a profile, applying 2,500,000 jobs took over 3.5 s of CPU time, of which 1.1 s was in the master's overlay and most of the rest in the memtable.
Removing the gap needs a much lower limit on a command's jobs, or readers that see records before the store has them. 3,000,000 jobs already exceed the working memory of a command.

## Jobs that multiply

Throttling such jobs as commands are throttled would deadlock once the backlog holds nothing else. So the master fails them at the bound, and logs that failure, which keeps followers deterministic.
A job that queues one successor never fails this way. The multiplying job does not die out: each failure makes room for another copy. Its failed jobs accumulate on disk until its procedure is replaced.
