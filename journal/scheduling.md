# Why threads waited while CPUs were idle

Six nodes, the emulator and the load generator share 32 vCPUs. Each figure is one run of 8 to 12 s on an otherwise empty machine whose host has other tenants.
Temporary trace points gave each sampled write's time in each stage, on all nodes' common clock.

## The pipeline itself is within the target

At 10,000 commands a second, with batches 0.7 ms apart, the clients in the master's site saw p50 12.9 and p99 14.8 ms. Inside the master, in ms:

| | pacing | queue | execute | wait for the batch | compress, append | link, over 5 ms | flush and replay | vote, over 5 ms | total |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p50 | 0.06 | 0.06 | 0.04 | 0.35 | 0.12 | 0.57 | 0.52 | 0.33 | 12.25 |
| p99 | 0.46 | 0.43 | 0.12 | 0.81 | 0.5 | 1.10 | 1.32 | 0.76 | 13.48 |

## At 40,000 it was the run queues

Busy and stolen CPUs never added up to more than 25, even at 80,000 offered. Meanwhile each worker pool waited in run queues about as long as it ran, and the emulator three
times as long. This kernel packs threads onto few vCPUs, and each node had its own session, which Linux makes a scheduling group. A wake-up of an idle vCPU takes 64 µs at p50.

The table has the time from submission to commit at the master, after the first 1.5 s.

| placement | stolen CPUs | p50 | p99 |
| --- | --- | --- | --- |
| none, a session for each node | 3.7 | 47.5 | 101.9 |
| the same, at most 3 workers | 0.1 | 28.7 | 83.2 |
| the same, `SCHED_BATCH` for workers and 100 µs slices for the rest | 0.0 | 19.6 | 51.0 |
| CPUs for each node's workers, all other threads on 15 shared ones | 0.3 | 39.3 | 108.1 |
| CPUs for each node, 7 for the master | 0.2 | 14.3 | 21.1 |
| none, one session | 0.3 | 44.8 | 88.7 |
| **CPUs for each site, and six for the generator and emulator** | 0.1 | 15.3 | 25.3 |
| the same, with the generator and emulator on any CPU | 1.1 | 19.5 | 53.0 |

One session alone did nothing, so my guess about scheduling groups is unconfirmed. CPUs for each node were best, but the master moves, and the three CPUs that were left delayed the generator
by 16 ms. A local cluster now gives CPUs to each site. That is a property of the test bed: on separate machines it holds anyway.

## What remains

- **Capacity.** A command that takes 10 to 14 µs in `executor_benchmark` takes 36 µs on a follower with one replay thread, and 43 µs with several. Jobs are about 5 µs of that, and cold
  pages 8. The rest fits vCPUs that share physical cores. The profile is flat: no function but `memmove` (15%) and `sqlite3VdbeExec` (6%) has over 4%.
- **Steal.** With 3.5 CPUs stolen, the same placement gave p50 24.8 and p99 46.3 ms.
- **The step.** The tables start almost empty, so for 150 to 300 ms nearly every command conflicts. The master's queue reaches 30 to 65 ms, the followers inherit it, and it is gone after 0.5 to 0.9 s.

## Smaller changes

| change | effect by itself |
| --- | --- |
| replay scheduled from two heaps, with a ready count that needs no lock | `can_start` had been 1.3 to 2% of replay; the network thread no longer takes the replayer's lock to poll |
| one idle worker spins for 80 µs while another is active | not separable from steal: p50 15.3 with 0.1 CPUs stolen, and 19.5 without the spin and 1.5 stolen |
| a flush every 3 ms where the vote has slack | the log thread of those nodes went from 10–14% of a core to 5–6%, and the shared disk gets fewer flushes |
| batches 1 ms apart at 40,000 a second, not 2; escalation every 0.5 ms, not 1 | 0.8 ms less waiting at p50, for about 1 core more in all |
| intrusive chains instead of a hash map in SQLite's page cache | 1,400 of a command's 64,500 instructions (callgrind) |
| a flat buffer for hashing | 1,000 instructions; taken out again |
| `NDEBUG`, which turns off Abseil's and Boost's assertions, not Quorate's | not timed alone; Abseil had looked up each inserted key twice |

## Considered, and not built

Replaying several entries in one SQLite transaction would save about a quarter of a follower's instructions. It needs contiguous entries on one worker, and one worker cannot carry the
rate. Parallel runs of 8 entries would nearly always conflict, since one entry in 18 does.

## Later runs

- **Serial against parallel on hot pages.** `append`, one run each: 19,700 to 21,600 commands a second with the adaptive number of workers (4.5 CPUs stolen), and 20,200 to 22,900 with one worker on every node (1.4 stolen).
  So the fallback costs little, and the limit is one worker's 45 to 50 µs a command.
- **Steal comes from wake-ups.** 28 spinning threads had 3% stolen; 28 threads that woke each millisecond had 7%, at a quarter of the load. Workers that spin for 1.5 ms
  instead of sleeping still gave no gain: p50 35 and 44 ms against 22 and 45, alternating, with 3 to 6 CPUs stolen. The other threads still sleep.
- **Both near sites get 9 CPUs.** With 10 for site `a` and 8 for `b`, the master had too few whenever it settled in `b`.
- **Repeated site losses.** Each leaves a site to replay its backlog while the load goes on, on a machine with about 20% of headroom. From the sixth of 20 trials, 14 s apart, goodput was 22,000 to 36,000 a second and never caught up.
  `catch-up` fell behind at about the same age.
- **That state, sampled once** after 330 s of `catch-up`. All six nodes were in a checkpoint, and the one disk wrote 630 MB/s and read 220. The master's queue was 240 ms with only 1.3% conflicts, and its workers used 2.7 cores,
  about 15% of that in RocksDB's filters for request IDs. An execution took 195 µs of wall time, against 50 in a new cluster. The wiped node was replaying the log from index 0, because the log still reached back that far, and stood still with its
  page cache full of dirty pages. Next: send a snapshot when it is smaller than the replay is long; check whether the busiest accounts' rebuilds, by calculation then 70,000 rows, hold up the pipelines that write to them.
