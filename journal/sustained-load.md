# Why a burst fell behind after a minute

Two long runs with faults had fallen behind the load after 80 to 100 s. I had blamed the faults. A burst of 40,000 a second without any, on 19287e8, did the same: busy errors from the 36th second,
with 4 CPUs stolen, and 33,000 a second at 160 s, with only 0.6 stolen. I stopped it there.

| in that run | at 45 s | at 170 s |
| --- | --- | --- |
| RocksDB's lookups, as a share of the master's workers | 29% | about 20%, with only three sorted runs |
| the master's checkpoint thread and page writers, in cores | none running | 0.14 and 0.35, with 7,000 wake-ups a second |
| the one disk, MB/s written and read | 222, 15 | 699, 472 |
| the master's site | | 7.8 of 9 CPUs; workers waited in run queues as long as they ran |

## Request IDs

Each sorted run costs a search of its top-level index, a locked lookup in the block cache and a probe: about 4 µs, nearly all cache misses.

| option | verdict |
| --- | --- |
| partitions of 32 to 64 KiB | by calculation 9 misses instead of 14 |
| whole filters, pinned | one miss a run, but their memory grows with the data, and a copied file keeps the layout of the node that wrote it |
| the origin looks the ID up, and tells the master at which index | moves the cost, and needs a protocol change |
| **one Bloom filter of fixed size over all IDs, on the master** | one miss. A new master fills it from the store in the background, and uses RocksDB until then. 0.8% of the workers' time afterwards |

It has an eighth of the record store's memory, 74 MiB with the default limit, and is not built for more than 16 IDs in 8 bytes: 155 million.

The first version had a fault that a reviewer found by reading. RocksDB's iterator can end silently at a damaged table, the filter was then declared complete, and stored IDs read as absent. fc86801 fixed it.

## Checkpoints

Eight threads made one `pwrite` each. Now the checkpoint thread submits up to 32 writes with one `io_submit`. On separate machines, 150 s into a burst, it takes 0.06 to 0.15 of a core, and there are no other writers.
io_uring was not tried, because common container profiles forbid it.

## Workers

On 8-core machines, with the master's workers confined by affinity during one overloaded run, in entries a second:

| CPUs for the workers | all 8 | 3 | 2 |
| --- | --- | --- | --- |
| 70,000 offered | 65,900; 69,700 | 70,900 | 69,400 |
| 100,000 offered | 66,700; 64,200 | 72,400; 63,600 | 60,200; 56,100 |
| CPU time an entry, µs | 37 to 39 | 31 to 38 | 27 to 33 |

So a pool now runs workers on half of the CPUs at most. Pinning each worker to one CPU gained nothing. In every variant 1.5 to 2.7 CPUs stayed idle while threads waited: this kernel packs
threads onto about three quarters of the vCPUs. The overlay of records was also sharded, because an apply held its one lock for a whole batch. That was not timed alone.

A follower now starts its second replay worker at 64 waiting entries instead of 32. In alternating runs of 4 s, followers took 62 to 66 µs a command instead of 65 to 69. With 128 they took 61 to 62.
That was not taken, since entries of 100 µs would then queue for 13 ms.

## Gains by themselves

Only the second replay worker's threshold was timed alone. The filter, the batched writes, the worker limit and the sharded overlay were timed together with the front end's new event loop,
19287e8 against 05517d3, in three alternating bursts of 20 s with 0.6 to 11 CPUs stolen. The master took 94 to 97 µs a command instead of 102 to 116. Followers took 72 to 78 instead of 72 to 92,
which is within the noise. For the first two, the profile shares above are the only separate evidence.

Not timed at all: a cache line for each `CachedPage`, and checkpoints about twice as often. The hashed memtable lost its Bloom filter on the strength of [record-store.md](record-store.md)'s 1.7 against 2.2 µs a write.

## What did not help

Each is an alternating comparison on an otherwise empty 32-core machine.

| change | result |
| --- | --- |
| a replay worker takes 4 entries and installs 16 for each use of the lock (3561781) | 72.4 to 75.8 µs a command on a follower, against 72.3 to 75.1, in five runs each. The lock and its data had been 6% of the profile. Reverted |
| the near sites share three CPUs, and the launcher has five instead of six | at 50,000 a second the master's site had a p50 of 27 to 91 ms instead of 51 to 136, but the far site fell behind instead. At 40,000 the generator ran 5 to 10 ms late. Not kept |

## Where the rest goes

A follower spends about 72 µs a command at 40,000 a second, and 62 in overload, where batches are larger and wake-ups fewer.

| thread | share | within it |
| --- | --- | --- |
| replay | 56% | copying pages 23%, finding their versions 14%, locks, scheduling and wake-ups about 20%; the rest is SQLite and the executor, 64,000 instructions a command with no function above 7% |
| SQL clients | 15% | half in the kernel |
| network | 9% | half in the kernel |
| apply | 7% | mostly RocksDB's skip list, for job records |
| reads, RocksDB's flush, log | 5, 3 and 2% | |

`append` on 8-core machines reaches 25,000 entries a second. One worker takes 40 µs for each, jobs included, and a follower 30 to 35. Several commands in one SQLite transaction would save the
commit and the reads of hot pages: by callgrind 11,000 of the 64,000 instructions. That falls short of 40,000, so it was not built.

With 4 GiB of data and `memory_limit = "1GiB"`, a follower's replay took 62 µs an entry at 24,000 a second, and the master was out of CPU time. Its workers' `pread` was 7.5% of its profile.

## Afterwards

`site-loss`, with its 20 trials, is the longest run at 40,000 a second. Before these changes it fell behind for good in the sixth trial, after about 90 s. Two runs on 0bd21d0 and 75e3ebf:

| run | result |
| --- | --- |
| 1 | Held for 200 s. Then, while a site returned, commits dwindled over 3 s and no node was master for 10 s. The same master came back, and the load never recovered. No CPU was stolen, and no logs were kept. |
| 2, to diagnose it, with logs and disk statistics | Held for all 20 trials. The disk wrote 500 to 900 MB/s from the first minute on. No node took a snapshot. |

So the outage is unexplained. All nodes declare themselves unhealthy when their common disk stalls, which fits the symptoms. The runs on separate machines showed nothing like it.

On separate machines a burst held for 150 to 270 s, and then fell behind for 10 to 50 s at a time. In one sample of that state the master was checkpointing and compacting, and its workers waited 1.4 times as long as they ran.

## The load generator's own stalls

In about a third of the short runs the generator's lag has a p99 of 5 to 14 ms instead of 1, and one site's `session` reads then have a p99 of 20 to 60 ms while the other sites' do not. So one generator thread stalls.
It shares six CPUs with three real-time emulator threads, and its heap has no reserve of resident pages. Neither suspect was tested. These stalls count in every published latency.

## A storm's cost

At 135,000 offered, the front end takes 0.9 to 1.05 cores on each node, against 0.4 to 0.5 in a burst, for 100,000 refusals and three times the reads. All CPUs that the kernel will use are then busy,
so any steal comes out of the goodput. Holding refusals back would not help: clients resend after 100 ms anyway.
