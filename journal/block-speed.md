# The cost of a block

## Problem

`quorate bench blocks` stopped near 20,000 a second with 17 of 32 cores busy, and sysbench ran at a quarter of PostgreSQL's rate.

## Where the time goes

The generator takes 120 µs a block, 70% of it in loopback TCP. It shared four CPUs with the emulator, so it could not offer 40,000. The scenario now leaves it eight, and each node four.

Six nodes on 32 cores at 30,000 a second, with no CPU stolen, before the last two changes below: a follower took 91 µs a block and the master 110. A profile at that rate, with 4 CPUs stolen:

| threads | cores | of which |
| --- | --- | --- |
| `pgwire` | 6.1 | `send` 25%, `recv` 7%, polling 4%, first execution 18%, sessions 44% |
| `replay` and `execute` | 7.7 | |
| generator | 3.3 | `send` 58%, `recv` 13% |
| `network`, `apply`, `log`, emulator | 2.9 | |

No function of the sessions has over 1.1%. They miss the cache, since a node has a thousand connections and each comes back after 10 ms.

## Changes

| change | its own gain |
| --- | --- |
| An idle block holds no SQLite connection. | None in CPU time at 12,000 a second on three nodes: one run each gave 204 and 212 µs on the master, on a busy machine. The p99 of the run with the step from 2,000 fell from 108 to 50 ms, since no block waits for a new connection. |
| Each short task adds 4 µs to the allowance for slow ones, and each thread has its own idle connection. | The `read` threads took 15% of the front end's time, and now 2%. The front end took 349 µs a block at 12,000 a second, and takes 238 at 17,000; that includes the higher rate and cheaper replies. |
| Followers skip pure reads. | Not timed alone. In sysbench a follower's replay now takes a twelfth of the master's execution. |
| The master skips a read whose pages are unchanged. | sysbench with `--auto_inc=off`, one run each of 4 s at both consistency levels: the master's execution fell from 7.1 to 2.5 s of CPU time, and its conflicts from 1,064 to 69. The rate stayed, since the clients' node limits it there. |
| Past capacity a block waits up to 0.5 s for admission. | With refusals, the goodput at three times 30,000 fell from 30,000 to 20,000 as they grew, since a refused block takes four requests. The wait was not timed alone; with it, a run at 120,000 has under 20 refusals. |

## Result

[The figures](../docs/performance.md#transaction-blocks) miss the goal. Most of the rise from 20,000 to 30,000 came from the generator's CPUs: the earlier commit gets 22,600 to 29,100 with them.
The medians at 30,000 are 29,700 against 26,400, with overlapping ranges, and the CPU time a block is the same within the noise.

## Not built

| option | why |
| --- | --- |
| io_uring for the sockets | Entering the kernel is under 2% of `pgwire`. The rest is TCP, which it runs too. |
| Sleep to a 200 µs tick in place of `ppoll` | Polling fell from 11% to 4% of `pgwire`, on different machines. But a thread near its limit seldom sleeps anyway, and each of a block's five steps would wait. |
| A log form by plan and parameters | Decoding is 3% of a replay, and the batch's compression removes the repeated texts. |
| Refuse a block at `BEGIN` | A client that ignores the error would commit its statements one by one. |

## Wrong guesses

I expected the cold connections to be the main cost. Executing the statements was only 17% of the front end before the change.

I expected the skip of unchanged pages to fix stock sysbench. It skips 73% of the queries there, nearly all of them the cheap ones. A `SERIAL PRIMARY KEY` is not the rowid, so by the code each deleted and
reinserted row moves to the table's last page, which every block then writes and most ranges read. With an `INTEGER` key the master's conflicts and its CPU time fall as above.

## What stands in the way

- **Four CPUs a node.** At the limit a follower uses 3.2 to 3.4 of them and the master 3.6 to 4, so 40,000 needs under 80 µs a block. One CPU is reserved for a worker. I did not run it without that reservation or without the partition.
- **The kernel.** A block is twelve packets. Their cost in the node and the generator is about 170 µs, or seven cores at 40,000 a second.
- **The tail.** A block waits for a read index and a commit. Each has a p99 of 5 to 7 ms above its floor, and the goal allows 10 for both.
- **sysbench with uniform keys.** Two round trips of 10 ms allow 64 clients 3,200 attempts a second, and a fifth of them conflict. PostgreSQL under read committed needs one round trip and validates nothing.
  The master takes 0.9 ms an attempt and repeats most of them, until `SERIAL PRIMARY KEY` is the rowid.
- **sysbench with skewed keys.** A commit changes a row that a concurrent block has read about one time in three, and a snapshot is at least a round trip behind the master. That allows a few hundred commits a second at any speed.
  PostgreSQL's serializable level gets 91.

## A serial key as the rowid

SQLite ignores the default of an `INTEGER PRIMARY KEY`, so a serial key had an index beside a hidden rowid.

| option | consequence |
| --- | --- |
| The translation adds the key to each `INSERT`. | Stored triggers, `COPY`, `MERGE` and `DEFAULT VALUES` each need a rewrite, and `INSERT … SELECT` another subquery. |
| **[A patch](../patches/sqlite/volatile-rowid-default.patch) evaluates a default that draws from a column's sequence.** | One place. Other defaults stay ignored, so the tables of earlier releases and of imports keep their meaning. |

An `int4` key of that kind has its own marker in the stored type. With that of `INTEGER PRIMARY KEY`, SQLite assigned it after `DROP DEFAULT`, where PostgreSQL gives 23502.
