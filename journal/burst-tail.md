# The tail of the 60 s burst

## Problem

Three runs at a7636253 had a p99 of 1,808, 49 and 247 ms, against a target of 17. Single seconds had 15 to 22 ms until about second 40. Runs of 6 to 10 s, on which all tuning had been done, never showed it.

## Method

Six nodes, the emulator and the generator on an otherwise idle machine with 32 AMD EPYC vCPUs and one virtual disk (ext4 without a journal), without link-time optimization.
A temporary patch wrote each node's phase histograms every second, and every file operation over 6 ms. A script sampled each thread's CPU time, waits, page faults and written bytes, and the machine's disk counters and steal.

## The causes

Each row is one run of 3d80b6a9. Latency is in ms, in the master's site.

| variant | CPUs stolen | bytes a command and node | p99 | second in which flushes became slow | GB written by then |
| --- | --- | --- | --- | --- | --- |
| default | 0.1 | 1,796 | 85 | 45 | 18 |
| default | 0.3 | 1,741 | 111 | 40; they recovered at 51 | 16 |
| no verification | 3.0 | 1,648 | 109 | 41 | 16 |
| and no zeros, no write-back | 0.0 | 1,321 | 33 | 52 | 17 |
| no verification, zeros or checkpoints | 0.4 | 459 | 22.5 | never | 8 in all |
| all files in memory | 0.5 | | 22.0 | | |

**The disk stalls after about 16 GB at 400 to 550 MB a second.** The p99 of a flush then rises from 2 ms to between 10 and 120, on all nodes at once. I take it for a write cache of the host that has filled.
Verification, page faults of the growing cache, the jobs of hot users and the generator were wrong guesses: none of them moved with the spikes.

A node wrote, in MB a second: checkpoints 35, the log 11.5, zeros 12.5, write-back 5, merges of request IDs 4, and records 1.5. New pages explain only 16 of the 35.

**Without the disk the p99 was still 22.** In about every third second, one follower's replay had a p99 of 8 to 25 ms instead of 2, and a near quorum needs all three near followers. Two causes were found:

- `ReplayConcurrency` took one preempted worker for a serial load, fell to a single worker, and stayed there for 60 ms of work. One worker replays 30,000 entries a second, so the backlog reached about 15 ms. I found this by reading; a unit test shows the fall.
- Workers took faults on huge pages, of 5 ms each in a trace. The heap's reserve consisted of scattered chunks of 2 MiB, and the record buffer allocates a table of 3.5 MB every 3 s, on all nodes at the same entry.

## Changes

| change | why |
| --- | --- |
| no filler pages in checkpoints | They saved random writes when a checkpoint wrote in place. Since the journal is deferred, they only added 60% to its sequential bytes, by the table in [checkpoint.md](checkpoint.md). |
| a cycle of 10 s unless commands read cold pages | Cached data has dense dirty pages, which a longer cycle writes less often. It doubles the replay after a crash, to at most 740,000 entries at this rate. On 2 TB a longer cycle saves little, and it stays at 5 s. |
| no zeros while the log is busy | A flush into allocated blocks took 0.6 ms instead of 0.5 here. With a file system journal it was 1.3 against 0.6 ([log-format.md](log-format.md)). That lasts until `log_retention` is reached and segments are recycled. |
| the four newest segments are not written back under load | The next checkpoints supersede many of their pages. |
| background writes pause after a slow flush (`FlushMonitor`) | All nodes of a shared disk see the same flushes, so they back off together without talking to each other. |
| merges of request IDs write 32 MiB a second under load, instead of 96 | All nodes merge at once. |
| at least two replay workers; a reserve of four large chunks | See above. |

Recycling the log as soon as all members have it would also end the zeros. It was not built: the archive and a node that returns rely on the retention.

## After those changes

One machine, without link-time optimization. The second and fourth runs switched the factors of the next table at random.

| run | CPUs stolen | bytes a command and node | p50 | p99 | flushes over 6 ms |
| --- | --- | --- | --- | --- | --- |
| default | 6.2 | 708 | 24.8 | 59 | 1,049 |
| factors | 3.2 | 787 | 16.8 | 31.5 | |
| default | 0.8 | 849 | 14.1 | 22.1 | 8, against 2,300 before |
| factors | 0.2 | 883 | 13.4 | 17.7 | |

The disk no longer stalled. Checkpoints write 16 MB a second instead of 35, which is about the new pages, and the zeros and the write-back are gone for that minute. I did not time the changes apart.
The pauses after slow flushes did not show their gain, since the disk stayed below its threshold. With 6 CPUs stolen they stretched the cycle to its bound of 20 s.
**The first run shows that no figure means anything above about one stolen CPU.**

Five factors were drawn anew every 2 s. I pooled the two runs, whose steal differed, so only the means of the last run could be recovered. None became a default.

| factor | p50 without, with | the p99 of single seconds |
| --- | --- | --- |
| two reserved CPUs instead of three | 13.3, 13.4 | slightly lower |
| rounds of 700 µs instead of 400 | 13.3, 13.4 | the same |
| `SCHED_IDLE` for background threads | 13.3, 13.4 | slightly lower; it could starve a checkpoint, and cannot be undone without a privilege |
| niceness 5 for the front end, `apply` and `jobs` | | the same |
| polling | 13.4, 12.6 | only two seconds had it |

## Background threads that never sleep

One follower's replay still had a p99 of 8 to 20 ms in every third second. So the two causes above were at most a part of it, and `ReplayConcurrency` has since been removed.
A trace showed that `record_flush` computes for 120 ms every 3 s without a break, mostly in zstd. It then has one of the node's two shared CPUs, whose other threads need 1.0 to 1.5.
The kernel preempts such a thread only at its tick, so waits were 4.0 ms. Workers wait too, when `apply` or `network` is preempted with a lock, and the usage makes the CPU plan take back a reserved CPU.

`BackgroundWork` now makes those loops sleep for 0.6 ms after each 0.25 ms, while the log is busy and the work is not behind. RocksDB's own flush, about 8 ms, and a few sorts of 5 ms remain whole.
Two pairs of runs with two nodes on a busy machine did not resolve its gain: the p99 was 20 and 24 without it, and 23 and 21 with it.

## Result

Three runs of 60 s on the idle machine, with all of the above and without profile-guided optimization. That build also had a faster replay, and its verification of records waited for the end of the burst, so this is not the short slices' gain alone.

| CPUs stolen | p50 and p99 in site a | in b | in c | worst second | CPU µs a command: master; followers |
| --- | --- | --- | --- | --- | --- |
| 0.12 | 13.6, **18.1** | 14.5, 19.3 | 46.2, 61.4 | 32 | 78; 55 to 65 |
| 0.15 | 13.8, **18.7** | 14.6, 19.8 | 46.6, 63.8 | 69 | 81; 57 to 66 |
| 0.06 | 13.6, **16.8** | 14.4, 18.3 | 45.9, 61.7 | 21 | 79; 56 to 65 |

**The target of 17 is missed in two of three runs.** The p99 is now 3 to 5 ms over a median that is itself 3.6 over the floor, so the median is the next lever.
Try first, in one run with little steal: polling from the third second of a load, and two reserved CPUs while the workers use less than 1.6.

## An idle node

Six nodes on a machine that builds kept busy, where a wake-up costs about 95 µs. Each cell has percent of a core, and wake-ups a second.

| thread | before | after | change |
| --- | --- | --- | --- |
| `network` | 4.0, 410 | 1.6, 150 | After a second without work, timers run in the turns of messages, and at least every 40 ms. |
| `heap_reserve` | 1.0, 65 | 0.05, 10 | It populates nothing while it gets the same chunks. jemalloc shifts each by a random offset, which first defeated that. |
| `jobs`, on the master | 0.9, 250 | 0 | It sleeps while no job is pending. |
| `log_spare`, `cpu_assigner` | 0.4, 65 | 0.1, 20 | |
| **a follower; the master** | 5.7; 7.6 | **2.0; 2.6** | |

The target of 2% is missed narrowly there. What is left are the pings: each node pings five peers every 100 ms, and answers five. A reply that also counted as a ping would halve them.

## Overload and other scenarios

One run each on the idle machine, before the short slices.

| scenario | result |
| --- | --- |
| `burst --rate 120000` | 75,000 acknowledged a second, which is that build's peak. Its goodput of 24,000 counts only what took under 1 s: with 48 connections the node pauses them, and the backlog waits in the generator, in order. So the capacity does not fall. |
| `load-sweep --rate 70000` | 67,600 at that rate, 60,700 at twice and 56,900 at three times. A follower's CPU time rises from 45 to 57 µs a command, with the refusals and reads. Not improved. |
| `starvation` | Its gaps of 2 to 3 s were the generator's: the gap that overlapped the phase's start included the time in which the jobs were queued, without load. The scenario now resumes the load first. |
| `connections` | p99 25.6, against 15. The front end takes 0.6 CPUs, so the master keeps one reserved CPU, and two workers share. While all reconnect it is 40 to 60, after 127 in the first second, when the master's queue reaches 115 ms. |

## What remains

[thread-separation.md](thread-separation.md) continues this.

- **The master's other threads** still take about 20 µs a command at saturation. In a profile of two nodes at 70,000 a second, `network` spends 13% on sleeping, 15% on waking other threads, 15% in TCP and 20% on tracking and answering writes.
  The front end spends 20% in `send`, 11% on sleeping and 15% on reads. `seal` is zstd. No function has over 4%, so the lever is fewer wake-ups and system calls.
- **A slow master makes overload unfair.** On six machines with stolen CPUs, once the far site and once the master's own got a fifth to a half of the others' rate. The cause is [slow voters](admission.md#shares-of-the-sites-when-one-node-is-slow), not the master.
- `lossy`, `narrow`, `catch-up` and `storm-failover` were not run again.
- Compressing request IDs is most of a record flush, although UUIDs and fingerprints hardly compress.
