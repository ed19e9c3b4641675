# Polling instead of sleeping

## Problem

A commit passes about twenty wake-ups. In a virtual machine each costs the waker an interrupt, and the sleeper 50 µs or more. Even an almost idle cluster is 1.6 to 2.4 ms over the floor.

## Design

From 20,000 to 50,000 entries a second, one worker polls on its reserved CPU. The master's worker then executes each command as it arrives. The network thread borrows the last worker's CPU while that worker is under 15% busy.
Nothing polls without reserved CPUs, or under a CPU quota, which polling would use up.

## Results

Latency in site a, in ms. The first two rows are single runs on a busy machine, whose tails mean nothing.

| | p50 | p99 | CPU µs a command on the master |
| --- | --- | --- | --- |
| two nodes at 30,000 a second, sleeping | 12.7 | | 74 |
| the same, polling | 11.9 | | 98 |
| six nodes at 40,000 for 8 s, sleeping; two runs | 13.7, 13.4 | 18.8, 18.9 | 78, 76 |
| the same, polling, in turn with those; the second with rounds of 250 µs | 13.7, 13.1 | 54, 23.7 | 86, 84 |

With six nodes on a slow host the network thread seldom got its CPU. In longer runs with polling, a typical second had a p99 of 17, but the first had 19 to 56, against 18 to 21 without it.
So the p99 shows no gain, and **polling is off unless `--busy-polling` is given**. It has not been tried on separate machines, where wake-ups cost most. Starting it only two seconds into a load is the next thing to try.

An earlier experiment pinned every thread and polled in `network` and the workers: 13.4 at p50 against 15.1. That is an upper bound, since the emulator was overloaded, and wake-ups were its main cost.

These changed nothing that one run of 6 s resolves, under that same emulator: real-time priority, short time slices for all threads on the path, `SCHED_IDLE` for background threads, a fixed CPU for each thread,
a second worker at 150 µs of backlog, and sealing on the worker. The front end, `seal` and `apply` have short slices all the same, so that they preempt a checkpoint; that was not timed alone.
