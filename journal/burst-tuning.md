# From 20,000 to 40,000 commands a second on one machine

Unless stated, each figure is one run of 8 to 14 s on a 32-vCPU virtual machine with other tenants. Repeats of one binary gave p99s from 54 to 893 ms
while it was near its capacity, so only CPU times and large differences mean anything. [baseline.md](baseline.md) has the alternating runs.

## Roofline

| quantity | measured |
| --- | --- |
| `CALL add_receipt` on one thread, warm caches | 15 to 18 µs |
| a dependent load from memory | 420 ns; 240 ns with huge pages |
| one cache line from another core | 300 to 450 ns |
| first touch of 4 KiB | 2 to 12 µs |
| 16 KiB log write and flush, six writers | p50 0.6 ms, p99 3.7 ms |
| longest stall of a spinning thread in 0.5 s | 0.2 to 11 ms |

Six nodes at 20 µs would be 5 cores at 40,000 a second. My wrong guess was that this would hold within a factor of two. In a running
cluster, replay costs about 40 µs an entry, because a command touches memory that other cores wrote or that has left the cache.

## Where the time goes now

Cores at 40,000 commands and 10,000 reads a second:

| thread | master | follower |
| --- | --- | --- |
| execute or replay | 2.3 | 1.5 to 1.7 |
| network | 0.7 | 0.4 |
| PostgreSQL front end | 0.5 | 0.5 |
| apply | 0.4 | 0.3 |
| seal, log, read, RocksDB's flush | 0.6 | 0.4 |

Within the master's workers: reading pages 19%, futex calls 11%, request and job lookups 6 to 10%, sequencing 7%, writing pages 5%. Half of the network and
front-end threads' time is in the kernel. The whole machine uses 19 to 20 cores.

The tail is not in any of those. With 12 cores idle, threads still wait in a run queue for 20 to 100% of their running time (`/proc/*/schedstat`), and a
commit passes through about ten of them on four nodes. A near node that is 30 ms late hands the commit to site `c`.

## What was tried

| change | effect by itself | kept |
| --- | --- | --- |
| a worker declares its own task long | not timed alone. By wall time, preempted workers looked long, and the pool answered a shortage of cores with dozens of threads | yes |
| mimalloc with huge pages | none | no |
| jemalloc with huge pages, for mimalloc | at 32,000 a second, replay 181% to 140% of a core, execute 254% to 187%. `operator new` had been 5% of the profile, all cache misses | yes |
| tcmalloc | 136% and 189%: the same | no |
| count the master's queued tasks, not its ready connections | with 48 deep pipelines only three workers had started. With more workers allowed and no record overlay on followers: 22,000 to 30,000 a second | yes |
| batches 2 ms apart instead of 1 ms, under load, with fewer read-index requests | 20.1 to 18.1 cores | batches yes |
| 32 entries a replay worker instead of 16 | replay 170% to 149% | yes |
| an emulator that sleeps instead of spinning | 3.0 to 0.9 cores; no clear change in latency | yes |
| BBR restarted every 100 ms while the link has no queue | the first second's p50 and p99 over all sites: 29/90 and 43/99 ms, against 52/125. Mixed with other changes, so weak evidence | yes |
| memtables of a different size on each node | the spike at the tenth second, where all six flushed, went | yes |
| a cache of pending jobs; 96 MiB of prefaulted page buffers; a longer spin before a lock sleeps | not timed alone | yes |
| 200 µs time slices (`sched_setattr`) | none: p99 65 against 61 ms | no |
| workers spin 500 µs before they sleep | p99 45, 55 and 79 ms, and one more core on the master | no |
| replay workers spin for a dependency | the first 3 s were no better: p99 98 and 71 against 84 and 62 ms | no |
| nodes pinned to their own cores | CPU 20 to 30% lower before jemalloc, 5% after. A master with 8 cores never waited, but one with 5 fell behind | no |

## The first second

The tables start almost empty, so all accounts share a few leaves, and in the first seconds one attempt in eight conflicts, against one in eighteen later.
Followers then replay nearly serially, at under 30,000 entries a second. That second has a p50 of 50 to 60 ms over all sites, and is 1.7% of a 60 s run, so it often sets the p99.

## What followed

[memory-stalls.md](memory-stalls.md) and [scheduling.md](scheduling.md) continue this entry. Of the ideas that stood here, keeping unchanged pages in SQLite's cache was dropped
for the reason given there. Sending one user's commands to one worker would not help either, since the user's pages leave the caches between two commands.
Job records are still in the skip list, at a quarter of the apply thread.

## Runs of 60 s

In order: p99 56.7 ms in the master's site (0.3 cores stolen, before replay counted chains of dependent entries), then on the final code 86.7 ms (1.4 stolen),
84.7 ms (1.7) and 26.7 ms (0.2). With 0.2 or less stolen, a run of 20 s gave 32 ms on this machine, and three gave 68 to 89 ms on a second one, where a
command cost 20% more CPU time.

One PostgreSQL 18 run (`postgres-async`, 5 s a step, 1.1 cores stolen) held 20,000 a second with a p99 of 56 ms and fell behind at 30,000. That is half of what it is known
to reach, so the peer's set-up needs tuning before a ratio means anything.
