# Jobs and commands: shares by count

## Problem

`starvation` gave jobs 98% of the log. The weights share the master's *execution time*, which was not the bottleneck. Jobs pass no admission, so they filled the 34,636
unapplied entries, the latency rose, and the origins refused the commands.

## Options

| option | result |
| --- | --- |
| a latency window for jobs, as for commands | not built: the master has no latency floor, and the share would be a by-product |
| a fixed number of unapplied jobs | not built: it caps the job rate, whatever the command rate |
| **unapplied jobs at most unapplied commands + 1,024** | 512 drained only 13,000 jobs a second at a 35 ms commit |

Producers were charged the mean execution time of their jobs, which does nothing while jobs wait for the log instead of a worker. They now owe five finished jobs for four queued.
With one debt for all, the commands that built the backlog stopped every small producer: 30 to 270 commands a second. So commands with over 100 jobs have their own debt.

`starvation --rate 10000 --seconds 8`, one run on a saturated machine: jobs 84.5% of the log, normal 6.2%, low 9.4%, and the backlog fell from 1,094,786 to 922,256.
Half of the repayment went to the set-up's bulk debt. Followers used 32 µs of CPU time an entry.

## Cost by backlog

`node_test --gtest_filter='*TrackingScale*'` passes writes through the tracker, the filter and the master's queue. Nothing scans; I attribute the growth to cache misses.

| outstanding writes | CPU time a write |
| --- | --- |
| 1,000 | 1.5 µs |
| 100,000 | 2.4 µs |
| 1,000,000 | 4.3 µs |

`backlog --rate 2000 --seconds 4 --jobs 1000000 --layout 1,1,1 --no-emulation`, one run at a load average of 80. The cost is level from 100,000 to 1,000,000. The step below that
misses the scenario's target of 10%, and I did not find its cause. 10,000,000 has not been run.

| pending jobs | master, CPU time an entry | follower | commit p99 |
| --- | --- | --- | --- |
| 1,000 | 37 µs | 30 µs | 27 ms |
| 100,000 | 55 µs | 34 µs | 45 ms |
| 1,000,000 | 53 µs | 32 µs | 41 ms |

## Priorities among the producers

`starvation` then reported jobs 83%, low priority 12.5% and normal 4.2%. There were three causes.

1. Every producer left its priority for one class, in which connections took turns. In that scenario every command is a producer, so priorities had no effect.
2. That class had half the weight of the jobs, which are cheaper than the commands. So the weight, not the debt, held commands to a sixth of the log.
3. The scenario counted all commands by the time of their reply, but low ones by their due time, with those that committed after the phase. Normal was the difference.

| option | result |
| --- | --- |
| a second fair queue inside the producers' class | not built: the class needs one weight, which is too small for `normal` or too large for `low` |
| producers stay in their priority, with one debt | not built: while jobs take most of the time, every priority is at the limit of its credit, so they alternate |
| **producers stay in their priority, with a debt each, repaid by weight** | 8 : 4 : 1 in the unit test, with jobs of 1, 20 and 2,000 µs |

`starvation --rate 8000 --seconds 6 --jobs 400000`, one run at a load average of 130: jobs 69.7%, normal 21.1%, low 9.2%.

The master knew a producer only by its connection's previous command, so clients that connect for each command could grow the backlog without bound. The benchmark's
set-up relied on that. Now an attempt that turns out to queue jobs while its debt is unpaid is discarded, and waits. The connection's history remains, as it saves that second
execution. The set-up queues its jobs from jobs.

## What grew with the backlog

On the master, the record cache held 28,000 jobs, and a backlog filled it with the newest ones. So each job that ran was looked up in RocksDB, just after the scheduler's scan had read it. The scan now
fills the cache. A job that finishes during the scan must not be cached, or it would run twice, so keys that are released meanwhile are left out. The master's queue also held 32,768 due jobs, and now 2,048.
On every node, compactions grew: see [record-store.md](record-store.md#a-queue-of-jobs).

`backlog --rate 2000 --jobs 1000000 --layout 1,1,1 --no-emulation`, one run each at load averages of 90 to 130. The changes were not timed one by one, and the second build also has the sharded record cache.

| pending jobs | master, before | after | follower, before | after |
| --- | --- | --- | --- | --- |
| 1,000 | 40.8 µs | 30.7 µs | 30.3 µs | 20.9 µs |
| 100,000 | 55.0 µs | 31.1 µs | 29.9 µs | 22.3 µs |
| 1,000,000 | 52.2 µs | 33.4 µs | 28.1 µs | 22.4 µs |

## A full backlog delays a job

In `starvation` with stolen CPUs, jobs that queue 1,000 jobs each failed with 54000 at the bound, although the backlog was full of jobs that would shorten it. Such a job now waits and tries again every second.
The bound exists for a job that multiplies itself, where waiting would never end. So the job still fails if no job has shortened the backlog for 10 s, or if 4,096 are waiting.
