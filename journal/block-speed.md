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

## A second pass

### Where a block's time goes

A profile of three nodes at 12,000 a second, on 12 CPUs of a busy machine, beside one of `burst`:

- **An entry is as cheap as the procedure's.** A follower executes a block in 13.5 µs, and the procedure in 12.1. Both use the direct path.
- **The jobs were not.** They took 5.0 µs a block against 1.4. A block joins only a job that its snapshot shows, so each block of a user's upload queued its own until the first had committed.
- **The kernel has 45 to 53% of the front end.** An echo server that only calls `epoll_wait`, `recv` and `send` takes 10 to 12 µs a message on that machine, and its client 22. So the twelve packets of a block cost the node 70 µs at least.
- **The rest is flat.** No source line has over 0.6%. The samples fall on single loads, at about 0.15 µs each, and large rounds do not help: one saturated thread took 190 µs a block.

### Options

Six nodes on 32 cores, with link-time optimization, one run of 5 s for each variant and rate. The host stole up to 5 CPUs, so only large differences count. Latency is that of the master's site.
Each row after the third changes only what it names from the third.

| variant | 30,000 offered: p50, p99, CPUs stolen | a follower's `pgwire`: µs a block on a CPU, and waiting for one | 40,000 offered: last second's rate, CPUs stolen |
| --- | --- | --- | --- |
| without the changes below | 69, 140, 1.2 | 42, 20 | 30,000, 2.3 |
| the generator reuses the last connection | 88, 194, 1.7 | 46, 18 | 28,000, 3.4 |
| and rounds in stages (all `recv`, all sessions, all `send`), and the generator polls each 150 µs | 63, 124, 1.1 | 40, 24 | 27,000, 5.2 |
| the front end polls each 200 µs | 58, 144, 0.7 | 38, 20 | 32,000, 1.2 |
| **three loops for four CPUs** | 57, 114, 1.2 | 44, 37 | 34,000, 0.1 |
| **no reserved CPU** | 48, 79, 1.0 | 43, 12 | 34,000, 0.1 |
| **six CPUs for the clients, five for each node of the master's site** | 41, 135, 0.3 | 38, 19 | 37,000, 0.1 |
| no partition, two loops; four loops | 71, 215, 0.1; 107, 180, 0.2 | 41, 13; 50, 36 | 23,000, 4.5; 27,000, 2.2 |

The bold rows are now the default, but with seven CPUs for the clients, since the generator needs five at 40,000 a second. With two loops, a seventh of the statements overflowed to the `read` threads.
Stages and polling gained nothing that these runs resolve, and polling would slow a few clients in a closed loop, so neither is in the product. Nor did huge pages for the program's text: 212 and 216 µs against 210 and 210.
Reusing the last connection took a tenth off the front end in one local pair of runs, and nothing here. It stays, since drivers' pools do so.

| further change | its share of a profile before; none was timed alone |
| --- | --- |
| `SET LOCAL quorate.request_id` looks the ID up without a snapshot or a SQLite connection. | 4% of the front end |
| Settings share their texts across a change of the request ID or of `min_commit_index`. | 2% |
| `Bind` finds its statement once, and the unnamed one needs no map. | 2.5% |
| A round takes the thread's CPU usage only if a slow task would matter. | 1.6% |
| A block's job that meets a young equal one names it, and makes no call once that has committed. | the jobs had 11% of a replay |

Together they show no gain in the front end. In two alternating pairs of runs, with three nodes on 12 busy CPUs at 12,000 a second, it took 109 and 107 µs a block on a node before, and 114 and 111 after.
A follower's replay fell from 43 and 41 µs to 36 and 34, which includes the end of its wait for a turn.

The last change could not share one ID between a node's concurrent blocks: a slow block would then get 40001 once a faster one's job had run.

I expected the instruction cache and the wake-ups to explain why a statement takes ten times as long as in `session_benchmark`. Stages, polling and huge pages would each have shown that.

### Not measured

The three bold rows have not run together, nor with the profile-guided build and the replay that does not wait for its turn. The rule that ends the reservation has only unit tests, and `block-overload` has not run since.
`timing shapes` and `timing drivers` have not been compared with e1da65a: the machine for that run lacked the tests' Python packages.

## A third pass

### A block's latency by request

The default build of 7f4f34cf merged with 03efb117, on six nodes and 32 idle CPUs without steal, one run of 8 s at each rate. A temporary patch made the generator time each request. These are p50/p99 in ms, in the near site.

| request | 30,000, first second | 30,000, later | 40,000, later |
| --- | --- | --- | --- |
| the wait for a connection | 0.1/71 | 0.1/0.4 | 0.1/1.0 |
| `BEGIN` | 0.5/18 | 0.2/2.1 | 0.5/4.3 |
| `SET LOCAL` | 0.6/64 | 0.3/3.9 | 0.6/11 |
| the first `INSERT`, with the read index | 17.6/123 | 15.1/25 | 19.3/56 |
| the upsert | 1.0/51 | 0.5/4.1 | 1.1/12 |
| `enqueue_unique` | 0.8/50 | 0.4/3.9 | 0.9/12 |
| `COMMIT` | 22.2/61 | 17.4/35 | 29.4/99 |
| the block | 44.7 | 34.8/62 | 53.9/147 |

- **The median is replay.** The four short requests take 1.4 ms. The other 12.5 ms above the floor are in the two that wait for replay on other nodes and on the block's own. A follower's workers run for 32 µs a block, and wait for a CPU for 20 more.
- **The idle cores are the clients'.** At 30,000 a follower uses 2.9 of its 4 CPUs, and at 40,000 it uses 3.4. The kernel also wakes threads on busy CPUs while others are idle.
- **The p99 of a short run is the step.** Over the whole run it was 226 in that site.

### Switches

Each switch was drawn at random for every 400 ms of a 50 s run. These are the changes of the p50 and p99 in the two near sites, in percent, by regression on the logarithms. The standard errors are 4 and 5 at 30,000, and 10 and 12 at 38,000, where the harmful switches overloaded the cluster.

| switch | 30,000 | 38,000 | verdict |
| --- | --- | --- | --- |
| the first worker on one CPU, which others may use too | -10, -12 | -19, -17 | now the default |
| one worker in place of two | +23, +29 | +47, +24 | |
| each `pgwire` thread on one CPU | +17, +17 | +39, +41 | |
| the read index at the end of the log | +2, 0 | 0, +7 | The [lower index](block-round-trips.md#a-lower-read-index) gains nothing that this resolves. |
| rounds of at least 1.2 ms | -2, -4 | 0, -4 | |
| `pgwire` sleeps to a tick of 150 µs | -1, -1 | +9, +11 | |
| the generator sleeps to its tick | +2, -2 | +18, +18 | |
| `TCP_QUICKACK` off after a slow reply, which spares the far site two packets a block | +5, +8 | +16, +11 | It saved about 1% of the CPU time. |
| no `BlockPermits` at a block's start | -3, +2 | +18, +12 | |
| 1.5 ms of statements in a round, in place of 0.3 | +1, 0 | -8, -11 | |

I expected admission to hold blocks back after the step. Without its limit, the p99 at 40,000 was 383 and 178 in the two near sites, against 395 and 160.

### The step

| change | evidence |
| --- | --- |
| A surge of the front end's usage ends the reservation of CPUs at the next sample. | At 2,000 a second a node reserves two of its four CPUs, or three of five, and the smoothed usage takes five samples to end that. On a busy machine, where nothing is reserved, the near sites' first second was no worse than the later ones. **The change was not timed.** |
| A node reserves at least 8,192 job IDs. | At the step, a far node's last quarter of a range lasted for less than a round trip. Each waiting statement then took a new thread and a new SQLite connection, and `enqueue_unique` had twice the p99 of the other short requests. In two pairs of local runs that node had 58 and 79 `read` threads before, and 48 and 31 after, with no gain in latency on that busy machine. |

One later run at each rate had both changes and the pinned worker, but was on another host, where single commands saturated at 86,000 to 92,000 a second in place of 104,000. At 30,000, sites a, b and c had 50/334, 48/131 and 127/213.
So it shows no gain in the near sites, and the cause of their first second is not confirmed. At 40,000 that host fell behind, with medians of 0.7 to 2.3 s.

### sysbench

One run each on the idle machine, with 100,000 rows and uniform keys unless stated.

| clients | commits a second | attempts that conflict | mean time of an attempt, ms |
| --- | --- | --- | --- |
| 1 | 43 | 0 | 23.2 |
| 64 | 1,649 | 22% | 30 |
| 64, with `session` consistency | 1,922 | 29% | 24 |
| 256 | 1,342 | 53% | 89 |
| 64, skewed keys | 238 | 88% | 31 |

The master compares results, so each 40001 there means that a query or a row count has changed. Committing such a block at its snapshot's position in the order would need to know of every later read on every node.
A newer snapshot would show uncommitted rows. So none of these conflicts is avoidable under the promises, and the 10 ms between any committed snapshot and the master bound them from below.

## What remains

- **The kernel.** A block is twelve packets. Their cost in the node and the generator is about 170 µs, or seven cores at 40,000 a second.
- **The tail.** A block waits for a read index and a commit. At 12,000 a second their medians are 12.0 and 12.6 ms, and the goal allows 30 for the p99 of their sum and four more requests.
- **One round trip** needs a stale reply to the first write, or a clock. See [block-round-trips.md](block-round-trips.md#one-round-trip).
- **A retry's parameter types.** A client asks for them before it sends the request ID, which is usually a parameter. A new request needs the new types, so the node cannot answer with the old ones.
- **sysbench with uniform keys.** Two round trips and twenty requests allow 64 clients about 2,400 attempts a second. A fifth of them conflict, also now that the key is the rowid: an attempt reads 400 rows, and about 30 others commit
  between its snapshot and its own commit. PostgreSQL under read committed needs one round trip and validates nothing.
- **sysbench with skewed keys.** A commit changes a row that a concurrent block has read about one time in three, and a snapshot is at least a round trip behind the master. That allows a few hundred commits a second at any speed.
  PostgreSQL's serializable level gets 91.

## A serial key as the rowid

SQLite ignores the default of an `INTEGER PRIMARY KEY`, so a serial key had an index beside a hidden rowid.

| option | consequence |
| --- | --- |
| The translation adds the key to each `INSERT`. | Stored triggers, `COPY`, `MERGE` and `DEFAULT VALUES` each need a rewrite, and `INSERT … SELECT` another subquery. |
| **[A patch](../patches/sqlite/volatile-rowid-default.patch) evaluates a default that draws from a column's sequence.** | One place. Other defaults stay ignored, so the tables of earlier releases and of imports keep their meaning. |

An `int4` key of that kind has its own marker in the stored type. With that of `INTEGER PRIMARY KEY`, SQLite assigned it after `DROP DEFAULT`, where PostgreSQL gives 23502.

With uniform keys, sysbench rose from 1,234 to 1,404 a second, in one pair of runs on a busy machine. That pair includes the second pass, which left TPC-B at 2,200.
