# A CPU for the network thread, and none of the background work beside it

## Problem

The 60 s burst had a p50 of 13.7 ms and a p99 of 18, on a floor of 10. Separate runs differ by more than any one change gains, so earlier comparisons had resolved nothing.

## Method

Commit 8d531d0a (not on the main branch) draws ten switches and a layout of threads anew in each second, from a hash of the monotonic clock, so all six nodes agree without a message.
The first 0.3 s of each second are dropped. A least-squares fit over 156 seconds of three runs gives each switch's own effect, with the stolen CPU time and the run as covariates.
The machine had 32 AMD Zen 3 vCPUs and was otherwise idle; the build had no profile. A second's percentiles are capped at 22 ms, so that a few stalls do not decide the fit.

## Each change by itself

Changes in ms, for the clients in the master's site. The standard errors are 0.08 and 0.23 for a switch, and about 1.5 times that for a layout.

| change | p50 | p99 | CPUs of four nodes | kept |
| --- | --- | --- | --- | --- |
| messages are written at once, before the sender wakes other threads; the near site's first | −0.22 | −0.14 | +0.13 | for the replication channel only, in the old order |
| a copy for each near voter instead of the relay | −0.12 | +0.29 | −0.06 | no: it doubles the bytes on that link |
| rounds of 200 µs | 0.01 | 0.04 | +0.25 | no |
| another worker for each 6 queued tasks | +0.15 | +0.74 | +0.70 | no |
| `--busy-polling` | −0.17 | +0.42 | +1.15 | stays off |
| an idle-priority thread spins on every CPU, so that none halts | 0.00 | +0.82 | +0.69 | no |
| the far site flushes every 1.5 ms | +0.15 | +0.29 | 0 | no |
| Reno, which does not pace, instead of BBR | 0.02 | 0.09 | 0 | no |
| delayed acknowledgements | −0.25 | +0.21 | −0.02 | no: they inflate the round trips by which the transport detects a queue |
| no `fdatasync`, as a bound | −0.95 | −1.11 | +0.28 | |
| background threads on the third worker's CPU | +0.27 | −0.78 | −0.11 | |
| the network thread on the third worker's CPU | +1.08 | +0.58 | −0.39 | |
| background threads there; network, front end and log on it and the two shared CPUs | +0.47 | +1.44 | −0.03 | |
| **background threads there; the network thread alone; front end and log on the fifth CPU** | **−0.35** | **−0.98** | +0.33 | yes |
| one stolen CPU | +1.18 | +0.84 | | |

I had expected wake-ups from a halted CPU, TCP's pacing and the shared disk's throughput to matter. None did. The emulator delivers within 0.03 ms at p90, and 0.6 ms at p99.

## Why the background threads matter

`heap_reserve` takes 7% of a CPU under this load, in about ten calls a second. Each clears one huge page that the host has not backed yet, and the guest's kernel (`preempt=none`) does not switch threads meanwhile.
A scheduler trace had such runs of 7 to 27 ms. Whatever was woken on that CPU waited. With two shared CPUs, the network thread waited 0.16 to 0.21 s in each second, and with its own 0.001.

On the third worker's CPU, those calls delay nothing unless they preempt that worker, or a background thread that holds a lock. One follower then still stalled for 8 to 14 ms at each of its record flushes, which empty the reserve.
So `heap_reserve` now runs as `SCHED_BATCH`, which never preempts when it wakes. That cause is my reading; I did not trace it.

## When to separate

No group can use another's idle time, so `ThreadSeparation` ends the layout when the foreground threads or the last worker's CPU come near their limit, as at the peak or during a snapshot's transfer.
A node with four CPUs has two workers, and no CPU to lend.

## Where the median goes

Means of the writes around the median, in ms over the floor, with the kept layout and the direct copy, at 1.2 stolen CPUs:

| escalation | master's queue and execution | compression | to the network thread | to the follower | flush; replay beside it | vote | to the master | to the origin |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.11 | 0.57 | 0.10 | 0.07 | 0.34 | 1.33; 0.85 | 0.05 | 0.26 | 0.13 |

The flush is the largest part. An append takes three requests to the disk (the data, the inode and the flush), and a batch first waits for half of the previous append.
Overlapping two appends would let a crash keep a later frame without the earlier one, which recovery takes for damage ([log-format.md](log-format.md)).

## The finished change

Commit 01a17bf2 (not on the main branch) is the default build with switches and traces, on another idle Zen 3 machine with at most 0.15 CPUs stolen. Each row is one run. Latency is in ms, in the master's site.

| run | p50 | p99 | target |
| --- | --- | --- | --- |
| `burst`, 60 s, the first run after the build | 13.6 | 24.6 | 17: **missed** |
| `burst`, 54 s, with the switches below drawn in each second | 13.5 | 17.1 | |
| `lossy --seconds 14`, at 0.1% and 1% | | 18.1; 18.6 | 20 and 50: met. The far site has 82 at 0.1% |
| `connections --seconds 12` | | 22.7; 41.8 while all reconnect, in 8.8 s | 15: missed. 50 and 10 s: met |
| an idle node, percent of a core | | 1.5 to 1.8 on five nodes, and 2.02 on the sixth | 2: missed by that one |

In the first run, the disk stalled for 0.4 s, which was over half of the slowest 1%. Its other seconds were worse than the second run's too, at 17 to 28 against 16 to 21.
The build's writes and memory that the host had not yet backed are likely causes; neither is proved. The earlier miss of `lossy` came from a phase of 5 s, in which each connection's first loss is over 1% of the time.

| change from the default, over 51 seconds; standard errors 0.06 and 0.4 | p50 | p99 |
| --- | --- | --- |
| no separation | +0.10 | +0.98 |
| the network thread has no CPU of its own | +0.10 | +0.86 |
| the log's thread may use that CPU too | +0.04 | +0.82 |
| `heap_reserve` preempts when it wakes | +0.04 | +0.27; +1.3 ± 0.6 in the far site |
| `apply` among the background threads | −0.10 | −0.25; not kept, since reads would wait behind `heap_reserve` |
| all heavy background threads are `SCHED_BATCH` | −0.08 | −0.25; not kept |
| separation on four CPUs, in the far site | 0.02 | −0.8 ± 0.6; not kept |

So the separation gains about 1 ms at p99 in both experiments, and its gain at the median was not repeated.

An idle node's pings now travel with heartbeats and with the replies to other pings. On a busy machine, that took the master's network thread from 220 to 250 wake-ups a second to under 200, and changed little on the followers. No gain in CPU time was resolved there.

## What remains

- The master's foreground threads are near their limit at 40,000 a second. It had the network level for 57% of that first run, and the followers for over 80%.
- The flush and the master's queue are 1.9 of the median's 3.0 ms over the floor, from submission to commit.
- In `connections` the front end takes 0.7 to 0.8 CPUs, half of it in the kernel, so no level applies.
- `catch-up` and `site-loss` were not run again. Their quorums include the far site, whose four-CPU nodes have no separation.
