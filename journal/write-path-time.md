# Where a write's time goes

All figures are from six nodes, the emulator and the generator on an otherwise idle machine with 32 AMD EPYC vCPUs and one virtual disk, without link-time optimization.
That host is about 1.5 times slower than the one of [cpu-assignment.md](cpu-assignment.md)'s best runs. "Before" is 6ef5c088 and "after" is 49d9a101. They ran on two such machines, 40 minutes apart, and execution changed too.

## Latency

`burst` for 6 or 8 s, without its first 1.5 s. A temporary patch wrote each step's monotonic time and log index to a file, and a script joined the six files for every 16th write of site a.
Each column is the mean of the writes around that percentile, in ms. `quorate bench --breakdown` gives the same phases as separate distributions, also on separate machines.

| phase | before: median | slowest 1% | after: median | slowest 1% |
| --- | --- | --- | --- | --- |
| origin: submitted → sent | 0.12 | 0.42 | 0.11 | 0.16 |
| → received by the master; 0 for its own clients | 0.15 | 1.14 | 0.14 | 0.28 |
| master's queue | 0.18 | 0.61 | 0.27 | 0.43 |
| execution, and the rest of the batch | 0.30 | 0.40 | 0.30 | 0.38 |
| compression | 0.13 | 0.24 | 0.12 | 0.16 |
| → network thread | 0.08 | 0.51 | 0.07 | 0.15 |
| → the slower follower in b, over 5 ms; mostly with the relay | 0.70 | 2.32 | 0.60 | 1.23 |
| its replay, beside the flush | 0.61 | 1.04 | 0.72 | 2.00 |
| its flush | **2.23** | 2.69 | 0.83 | 2.16 |
| the later of both → vote | 0.07 | 0.39 | 0.07 | 0.33 |
| → commit on the master, over 5 ms | 0.45 | 2.08 | 0.35 | 0.74 |
| → commit at the origin | 0.27 | 0.56 | 0.22 | 0.45 |
| **submitted → committed** | 14.7 | 21.5 | 13.2 | 17.3 |
| **the client's p50 and p99**, from the due time, whole run | 15.2 | 22.6 | 13.7 | 18.8 |

A second run had 15.7 and 21.7 before, and 13.4 and 18.9 after. The generator and the front end add about 0.5 ms.
The limit is the floor of 10 ms plus one execution, one flush and four hops, or about 10.5. Of the 3.2 ms over the floor, about 1.4 are computation on a batch or its flush, and the rest are wake-ups and the emulator.
The slowest writes have no single cause: each hop takes two to three times as long.

## The 60 s burst is missed, probably by the disk

Three runs of 60 s, with [polling](busy-polling.md), had a p50 of 14.2, 13.5 and 13.2, and **a p99 of 92, 66 and 45**. The p99 of a single second was mostly 15 to 22 until second 37, 47 or 48, and then often 50 to 200.
Those runs recorded no phases. Of two runs with two nodes on a busy machine, the one at 55,000 a second had the same pattern from second 40. There the flush had a p99 of 50 to 290 ms, while the queue and the replay stayed under 15.
A node then wrote 60 to 150 MB a second: the log, as many zeros for its next segment, checkpoints, their write-back and request IDs. Other processes used that disk too, so the cause is likely and not proved.
[burst-tail.md](burst-tail.md) continues this, and the idle node and `starvation` below.

## CPU time

µs a command at saturation, which was 70,000 a second before and after. Three workers at 38 µs are that limit, and the two-worker nodes of site c fall behind first.

| thread | master: before | after | follower: before | after |
| --- | --- | --- | --- | --- |
| `execute`, `replay` | 38.6 | 37.8 | 29 to 31 | 33 to 35 |
| `pgwire`, with the reads of 100,000 to 120,000 offered commands | 8.0 | 8.4 | 7.6 to 8.3 | 8.4 to 8.8 |
| `network` | 7.5 | 6.7 | 4.1 to 4.6 | 3.6 to 4.0 |
| `seal` | 3.1 | 2.7 | | |
| `log` | 1.3 | 0.9 | 1.1 | 0.8 |
| `apply`, records | 2.0 | 1.9 | 1.8 | 1.8 |

So 120,000 a second is missed. It needs execution at 22 µs or less, and then the master's other 20 µs would fill its two shared CPUs. Rounds of 2.4 instead of 1.2 ms are the whole gain above: about 1.6 µs on the master and 0.8 on a follower.
On a faster host, two nodes with four CPUs each reached 109,000 a second, at 18 µs of execution.
The tools are no limit: at 170,000 offered, the generator took 2.6 CPUs and the emulator 1.3, although the generator's lag then had a p99 of 3.5 ms.

**The front end did not get cheaper on this workload.** Its profile is 39% kernel, of which `send` is 23 points. Reads take more of the rest than writes, and no function has over 2%.

| idea | result |
| --- | --- |
| replies that wait for nothing take no pipeline entry; the connection is prefetched | kept, for refusals and blocks; not timed alone |
| large structures are cleared with `rep stos` | wrong guess: under 2% of the samples |
| LZ4 while the master is saturated | not built: about 2 µs gained, and an estimated 0.6 lost to 50% more bytes |
| a ring instead of the tracker's trees | not built: an estimated 0.15 µs, since a node tracks a sixth of the commands |

## Other scenarios

One short run each, after the changes, with polling.

| scenario | result | target |
| --- | --- | --- |
| `connections` | p99 39.5: 54 in the first two seconds, then 16 to 21. All reconnect in 7.6 s, while established ones have 41. With the wait for a connection it is 827 | 15: missed. 10 s and 50: met |
| `lossy` | p99 23.4 at 0.1%, in the run's first 5 s, and 16.8 at 1% | 20: missed. 50: met |
| `narrow` | full rate and p99 18.5 at 100 Mbit/s. At 20 Mbit/s, 4,800 a second; pipelines were paused, and none was refused within 4 s | 25: met. Busy errors: missed in so short a run |
| `catch-up --seconds 10` | gains of 40,900 and 47,500 entries a second. The others' p99 was 53 and 95, on a floor of 40 | 40,000: met. 50: missed |
| `starvation --rate 50000` | 76,000 entries a second, as at saturation: jobs 61%, normal 29%, low 11%. No job failed | met |

`starvation` reported a longest gap of 3.2 s in one local run whose every second had acknowledgements. I did not find why.

## Other work, and an idle node

One run each on a busy machine, 6ef5c088 against the final code. With asyncpg, `timing drivers` had medians of 13.3 → 13.0 ms for an insert, 12.0 → 11.9 for a read, 25.1 → 25.5 for a block and 20.6 → 20.0 for a batch.
In `timing shapes` both fell behind, so only its CPU times compare: on the master, 226 → 201 µs for `insert`, and 148 → 142 for `block-insert`. The other shapes and drivers were not timed.

**An idle node of six misses its 2% of a core,** with 5.8% before and 6.0% after on that machine. `network` takes 4.0, probably for its 5 ms tick, its 10 ms sample and the pings, and `heap_reserve` 1.1 for its refill every 20 ms.
