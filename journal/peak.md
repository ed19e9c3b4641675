# What limits the peak of six nodes

## Question

Prototypes on e1da65a had held 100,000 commands a second at 44 and 32 µs a command, and the product reached 80,000 at most. Had the product lost something, and which thread saturates first?

## Measurement

3d80b6a9 and the prototypes ran on one machine with 32 vCPUs of an AMD EPYC (Zen 3), without link-time optimization: `burst` for 8 s, one run each, with up to 2.7 CPUs stolen. A node of sites a and b has five CPUs, and one of site c four.
The times are µs a command, from `/proc/PID/task/*/schedstat` over three late seconds.

| variant, at 110,000 offered | thousands a second, late in the run | master: all; workers | near follower | far follower |
| --- | --- | --- | --- | --- |
| the product | 74 to 78 | 57; 35 | 50; 34 | 39; 26 |
| the prototypes | 75 to 83 | 52; 33 | 39; 26 | 32; 23 |
| two workers on each node | 59 to 62 | 56; 31 | 49; 30 | 49; 30 |
| one worker, at 80,000 offered | 43, and 31 under `perf` | | | |
| groups of 16 instead of 8 on three workers | 71 to 80 | 56; 34 | 49; 34 | 38; 26 |
| no partition of the CPUs | 58 to 67 | 65; 39 | 59; 37 | 49; 36 |
| one more copy of each written page | 57 to 68 | 66; 39 | 60; 38 | 40; 30 |

- **The prototypes' 100,000 came mostly from a faster host.** Here they saturate within 10% of the product. Their followers are cheaper, by the page hashes, the wait for a turn, and a flat remainder. At 80,000 offered they had a p99 of 56 ms, and the product fell behind.
- **The workers saturate, on all nodes at once.** The far followers, with two, were 400 to 500 ms behind, while one of their four CPUs was idle. The master used 4.3 of its five.
- **A busy machine is slower for all.** One worker of `engine_benchmark` replays a command in 13.5 µs alone, and in 16 to 22 beside nine copies of itself. With one worker or three, the profile has the same shape, so the cause is shared cores and caches, and no line that bounces.
  A thread that spins therefore costs the others time.
- **The suspects are small.** Of a worker's time, hashes take 3%, page copies 8 to 9%, the wait for a turn 12% on a follower, and the master's lock 3%. Checkpoints, their journal and verification take under 1.5 µs on other threads.

## Changes

| change | gain by itself | journal |
| --- | --- | --- |
| a profile for the compiler | 9 to 16% of a worker's time | [profile-guided-optimization.md](profile-guided-optimization.md) |
| replay without the wait for a turn | 6% more on two workers, 17% on three, 35% on six | [execution-groups.md](execution-groups.md) |
| searches that are not repeated | 3% | the same |
| a third replay worker on four CPUs | three replay 30 to 50% more than two, if a CPU is free | |

## Result: the targets are missed

The default builds of 3d80b6a9 and 855c275b ran on another Zen 3 host. The later commit has other changes too. Three alternating pairs of `burst --rate 130000` lost 5 to 11 CPUs to other tenants in five of six runs, so they show no peak.
In the two pairs with like steal, the master's workers took 42 to 43 µs before and 34 to 35 after, and a near follower's 33 to 45 before and 29 after. The front end took more, 14 to 16 µs against 8 to 20, and I did not find why.
The steal then ended. These are single runs.

| `peak --rate 70000 --seconds 5`, 855c275b | goodput | p50; p99, ms | µs a command: master; followers |
| --- | --- | --- | --- |
| 48,600 | all | 14; 17 | 63; 44 to 51 |
| 63,900 | all | 16; 41 | 55; 41 to 45 |
| 70,000, the first step, with one CPU stolen | all | 18; 54 | 51; 39 to 43 |
| 84,000 | all | 31; 95 | 50; 40 to 43 |
| 100,800 | 60,500 | 767; 1,691 | 51; 41 to 44 |

| `append --rate 65000 --seconds 6` | thousands in each second | workers, µs: master; followers |
| --- | --- | --- |
| 3d80b6a9 | 43, 43, 42, 36, 34, 34 | 26.9; 31 to 32 |
| 855c275b | 50, 43, 49, 47, 48, 56 | 21.0; 21 to 22 |

## Where the p99 comes from

Commit 12874e36 (not on the main branch) has switches, and the first two changes of the next section. It ran in the default build on an idle Zen 3 host, with at most 0.1 CPUs stolen: `burst --breakdown` for 8 s, one run of each row.
At 140,000 offered, it acknowledged about 104,000 a second. The rows are at 92% of that, which is 95,600. Latency is in ms, and CPU time in µs a command.

| variant | p99 of the first second | of the later ones | p50 in the far site | master; followers |
| --- | --- | --- | --- | --- |
| the defaults | 103 | 26 to 56 | 100 | 43; 34 to 36 |
| no reserved CPU | 185 | 25 to 262 | 262 | 45; 35 to 37 |
| three reserved CPUs of five, and two of four | 175 | 40 to 68 | 230 | 44; 35 to 36 |
| rounds twice as long | 108 | 29 to 46 | 96 | 43; 33 to 34 |
| four times the backlog for each worker, and no spin | 190 | 35 to 165 | 240 | 45; 33 to 35 |
| groups of 16 instead of 8 | 131 | 51 to 264 | 439 | 45; 35 to 37 |
| those three together, with rounds three times as long | 256 | 55 to 244 | 503 | 45; 33 to 36 |
| six CPUs for each node of site a, and four for the others | 133 | 42 to 81 | 172 | 46; 34 to 36 |

No variant was better than the defaults. At 85,300 for 30 s, the p99 was 57, and that of single seconds 23 to 86. There are three causes.

1. **The first second.** All accounts are then in 4 to 30 leaves. In `engine_benchmark --commands 15000`, three workers execute 101,000 to 118,000 commands a second on the master, which puts conflicting ones last.
   A follower must keep the log's order, and its three replay 71,000 to 73,000, where one replays 78,000. A backlog of 100 ms follows. That second is 3% of a run of 30 s, so it decides the p99 of `burst`. `peak` does not count a step's first second.
2. **The nodes with four CPUs fall behind,** and from 0.4 s on the master [pauses for them](voter-pacing.md). They then used 3.0 CPUs, while 2.3 of their threads waited for one, on average. The machine had 6 to 8 idle CPUs.
   This guest kernel packs the threads that it wakes onto busy CPUs. The third replay worker had no reserved CPU and could run on any, including those of the first two.
3. **A near follower stalls for 10 to 40 ms,** and the quorum needs all three. [thread-separation.md](thread-separation.md) traces that to the clearing of huge pages.

**Capacity did not fall past saturation in these short runs.** The 60,500 above is goodput, which counts only replies within 1 s. At 140,000 offered, the seconds after the first acknowledged 94,000 to 114,000, and the backlog waited in the generator.

## Prefetches, and TLB misses

The profile looks flat by function, but single instructions had most of several functions' samples. The shares are of the master's worker in `engine_benchmark --append`, with both programs running at once on a busy machine.

| change | why | share before → after |
| --- | --- | --- |
| `prefetch_line` ends with an empty `asm volatile` | GCC 12 takes a function that only calls `__builtin_prefetch` for pure, and had deleted the calls that prefetch the request filters and the queue's next tasks. | the filters' probe 1.1% → under 0.7%; the queue 1.9% → under 1.4% |
| a thread prefetches one line of each of the 32 page buffers that it takes from the pool | A prefetch does not retire until its address is translated, which took about 160 ns for each written page. The 32 page walks overlap. | 3.1% → 1.3% and a rest under 0.7% |
| the sequencer prefetches the next 512 bytes of its batch | The copy into a new buffer missed the cache under the master's lock, for 0.6 to 1.1%. | not timed |

With the programs sharing one CPU, the first change saved 1.3% on the master and 1.2% on a follower. The second saved nothing there, and I have only its shares as evidence.

## Spreading the threads gained nothing

Against the second cause, commit 7bd90373 put each worker, the network thread and the front end on different CPUs under a high load of writes. On four CPUs, the network thread shared the third worker's.
It ran in the default build on another Zen 3 host, with at most 0.6 CPUs stolen: `burst --rate 115000` for 8 s. The first two rows alternated.

| variant | thousands acknowledged a second, after the first |
| --- | --- |
| as before | 86; 86; 92 |
| spread | 87; 86; 92 |
| spread, with three reserved CPUs of five | 84 |
| spread, with two replay workers on four CPUs | 92; the far followers' workers took 20.7 µs instead of 24 to 25 |

So the layout is deleted. My guess that idle CPUs beside queued threads were usable capacity is unconfirmed. Two replay workers on four CPUs deserve three alternating runs.

The workers took 28 to 31 µs on the master there, and 25 to 27 on a near follower, against 22 to 25 and 18 to 20 on the first host. The two runs differ in both host and commit, so I cannot exclude that a change in between has a part in that.
At 105,000 offered for 30 s, it acknowledged 78,000 to 82,000. `append` acknowledged 46,000, at 19.8 µs on the master and 22 to 24 on the followers, which were 138 ms behind.

## The first worker keeps its CPU

While no CPU is reserved, the first worker stays on one CPU, which other threads may use too. In `blocks`, with that switch drawn anew every 400 ms (commit 1ab22633, not on the main branch),
it lowered the p50 and p99 by 10 and 12% at 30,000 a second, and by 19 and 17% at 38,000. The standard errors were 4 to 12 points.

## The roofline

A follower takes 20 µs a command for replay, 7 for the front end, 3 for the network and 3.5 for storage. Four CPUs then give 119,000 a second with no idle time. The master takes 24.6, 8, 5.7 and 5, and five CPUs give 115,000.
So 120,000 with a p99 of 50 ms needs about a fifth less CPU time, a faster host, or more CPUs for each node.

`append` has one worker, which took 21.3 µs and so 47,000 commands a second. It must take under 16.7 for 60,000. On a Zen 5 host it took 15.7 to 16.0 in `engine_benchmark`.

| not built | bound, as a share of the workers' time |
| --- | --- |
| prefetch the key of `enqueue_unique`, and know absent keys without RocksDB | 2.3% and 2.8%, on the master |
| a search hint also lists its pages' versions, which saves three dependent loads for each | 2% |
| for `append`, a second worker decodes and descends while the first executes | 14%, less 3 to 10% for the cache lines that move at each turn, and a CPU that spins |
| a follower's run at the front also takes the entries that other workers have finished, which now cut a chain into short runs | up to 10% of the rate: on `append`, three workers replay 65,000 a second and one 72,000 |
| for `append`, a second worker runs the jobs | 7% |
| a compiler profile for the front end and the network thread | Half of their time is the kernel's. 13% of the front end's path of writes is 0.2 µs, for a second training program in every build. |
