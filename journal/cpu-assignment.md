# Reserved CPUs, short rounds, and the front end

## Problem

At 40,000 commands a second the p99 was 19 to 71 ms on a floor of 10. A prototype on e1da65a traced each stage, with three nodes on 12 vCPUs and data on tmpfs. Times are ms above the floor.

| stage | median | slowest 1% | with all changes: median | slowest 1% |
| --- | --- | --- | --- | --- |
| front end, in and out | 0.20 | 1.37 | 0.12 | 0.35 |
| wait for escalation | 0.22 | 0.43 | 0.09 | 0.20 |
| master's queue and execution | 0.39 | 1.20 | 0.15 | 0.81 |
| wait for the batch, compression | 0.81 | 0.78 | 0.21 | 0.26 |
| follower's replay | 1.31 | 5.2, and 17 to 61 in other traces | 0.47 | 0.97 |
| both links | 0.51 | 1.58 | 0.29 | 0.54 |

The median is pacing. The tail is placement: of 1,588 replay tasks over 0.7 ms, 1,569 were preempted while 5 of 12 CPUs were idle. Two workers alternated on one CPU, and installation is in order.

| prototype | p50 | p99 of each run |
| --- | --- | --- |
| unchanged | 12.7 to 14.3 | 15, 18, 74, 45, 19, 45 |
| short rounds alone | 11.9 | 684, 22, 592 |
| short rounds and a cheaper front end, no pinning | 11.8 | 20, 17, 17 |
| pinning alone | 13.2 to 14.9 | 67, 19, 28 |
| all | 11.5 | 13.3, 12.6, 12.8, 13.6, 12.7, 13.0 |

These gained nothing there: workers that poll, applying on the committing thread, polling clients every 400 µs, running the front end on the network thread, and jitter on jobs.

## Reserving without a setting

Pinning assumes that the node owns its CPUs. Six nodes with one mask would all pin their first worker to the same CPU.

| option | why not |
| --- | --- |
| a setting | The gain would be off by default. |
| pin if the mask is a strict subset of the machine | A dedicated machine has the whole mask, and two local clusters have the same subsets. |
| pin, and undo it when the workers wait in the run queue | The harm comes first, at the start of every burst. |
| **pin once the node has had load while other processes left its CPUs alone** | Chosen. The idle time of `/proc/stat` and the process's CPU clock give the others' usage. |

The prototype also confined the other threads to two CPUs for good, and ran background threads at `SCHED_IDLE`. The first limits reads and the peak, so the reservation shrinks with the other threads' usage.
The second can starve a checkpoint or the holder of a lock, and needs a privilege to undo. Instead, the network and log threads ask for a time slice of 300 µs, which lets them preempt.

## Short rounds

The prototype's rounds of 400 µs cost 7 µs a command on the master and 3 on a follower at 40,000 a second, nearly all of it wake-ups. That is affordable only below the peak, so the interval grows from 400 µs at 50,000 entries
a second to 1.2 ms at 130,000. The escalation interval is half of it. The peak of a small machine or a narrow link is lower, so a queue delay of over 8 ms also selects the long interval.

## The front end

The prototype had a second path from Bind to the reply, which saved 1.2 µs of 10.4 a command for writes, and 1.8 for reads, on a node with a third of the clients. It bypassed the limits on memory, and lacked Describe, binary formats and NULL.
It is not in the product. In a profile of the `pgwire` thread, the kernel has over half of the time, the reads' SQL 15%, and the whole general path of writes about 20%. `session_benchmark` gives that path's cost with warm caches:

| messages | µs | instructions |
| --- | --- | --- |
| Bind, Execute and Sync of a write | 1.4 | 11,900 |
| with Describe | 1.7 | 12,800 |
| with Parse and Describe | 1.8 | 14,800 |
| a read | 1.3 | 11,200 |
| `SET quorate.min_commit_index`, then a read | 4.9 | 34,800; 32,300 once the tokenizer compared only operators with the right first byte |

## One lock for a batch

The prototype found the master's lock held for 2.5 to 4.7 µs an entry, which limits eight workers to 190,000 a second. A node of six on 32 CPUs has three workers at most.
In a profile of `engine_benchmark` with those, validation, installation and the scheduler take 11% of the master's workers, and waiting for locks 3%; in replay, installation takes 11%. Most of that is the installation's own cache misses,
which a batch would have too. Replay now installs up to eight finished entries between two acquisitions of its lock; its gain is below what separate runs resolve.
The master still sequences each attempt at once. Attempts that waited for their batch would conflict more often, and a long or blocked one would hold back the finished ones beside it.

## Six nodes

One machine with 32 AMD EPYC vCPUs and at most 0.1 CPUs stolen, `quorate bench burst`, the variants alternating. Each node had its own CPUs in all of them. Latency is in ms, in the master's site.

| 40,000 a second for 10 s | p50 | p99 | CPU µs a command: master; followers |
| --- | --- | --- | --- |
| rounds of 1 ms, a second worker at 1.5 ms, nothing reserved | 15.2, 15.2, 15.2 | 22.8, 22.2, 21.9 | 55 to 56; 41 to 45 |
| short rounds, nothing reserved; one run | 14.3 | 19.6 | 67; 46 to 50 |
| and reserved CPUs, without the short time slice; one run | 14.0 | 20.3 | 65; 45 to 51 |
| **all** | 14.5, 14.0, 14.0 | 22.8, 20.2, 20.2 | 64 to 71; 44 to 55 |

Short rounds gain about 1 ms at p50 and 2 at p99, for 11 µs on the master. Neither the reservation nor the time slice shows a gain here: with CPUs for each node, and workers that are busy for over a CPU in all, placement is not the tail.
The reservation helped under overload. At 100,000 offered the median second acknowledged 85,000 with it and 79,000 without, in one run each. With 7 to 9 CPUs stolen, 120,000 offered gave about 60,000 and 50,000.

The target of 15 ms is missed, and so is the peak. At 80,000 a second the master's three workers are 90% busy, at 34 µs a command; its network thread takes 7 µs, the front end 7 and compression 3. So execution is the bottleneck, and it costs twice as much in a cluster as in `engine_benchmark`.

On another host, runs of 8 s had a p99 of 17.8 and 17.4 ms. Without the workers' spin it was 17.4 and 17.6, the master took 65 to 67 µs instead of 68 to 70, and the peak was the same; the spin stays until that is repeated. A second worker at 200 µs gave 17.9.
`connections --seconds 4` had a p99 of 27.6 ms. While all reconnected it was 980 ms, with the wait for a connection.

## Where a command's execution goes

One profile of the master's workers, two nodes at 25,000 a second on a busy machine. Shares are of the workers' time, and the rows overlap little.

| part | share |
| --- | --- |
| b-tree searches and writes, and the interpreter | about 29%; `memmove`, mostly page copies, has 8% of the workers' time |
| `enqueue_unique` | 7%, much of it the record lookup; RocksDB's `Get` has 3% |
| validation, installation, scheduler | 10% |
| the spin of an idle worker | 6% |
| jobs | 4% |
| decoding the command; converting its arguments; its fingerprint | 3%; 4%; 2% |
| digest of the written pages | 3% |
| waits for locks; sleeping and waking | 2%; 3% |

About a quarter was not attributed. No part that was added since the prototype has more than 3%.

## The disk's CPU

I had reserved the last CPUs, "since devices tend to interrupt the first". A virtio disk with one queue interrupts only the last, and its kernel worker runs there. That CPU was a node's first worker's, or in a local cluster that of the
real-time generator and emulator. With six nodes at 40,000 a second, a batch then waited 2.2 and 2.4 ms for its flush. With no real-time thread there, it waited 0.8 and 0.7, in alternating runs.
Now the CPUs are sorted by `/proc/interrupts`: a node reserves the least interrupted ones, and a local cluster gives the most interrupted to its last node.

The kernel's own time on a node's CPUs now counts as demand for shared CPUs. On 8-CPU machines with cold data, four reserved CPUs were half idle while the other threads waited. That change was not timed.

## Longer rounds at the peak

Rounds now grow to 2.4 ms, or to a sixth of the queue delay, and messages wait as long for a batch to travel with. [write-path-time.md](write-path-time.md) has the gain.

## Who gets the reserved CPUs

The first workers of a pool have them. On six machines with cold data, those ran for under half of the time although thousands of tasks were queued, and three more workers shared the other CPUs with everything else.
There they were preempted, also while they held the scheduler's lock, and the first workers then slept on it: 650 times a second in a trace of one node.

| cause | change |
| --- | --- |
| A worker that stood in for a blocked one stayed active for as long as there was work. | After each 16 tasks, it hands the work back if a worker with a reserved CPU is idle. |
| A worker sleeps for a round trip or more while followers prepare a long job, nine times a second in the burst. | None. Exchanging its CPU with an idle worker for that time was built, and gained nothing. |
| The kernel's and the tunnel's work was 30% of the master's usage, at which the reservation ended. | The limit is now half. Two nodes on the same CPUs still exceed it. |

[time-breakdown.md](time-breakdown.md#fourth-run) has each change's measurement.
