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

## What remains

- **The p99 passes 50 ms at two thirds of the saturation rate.** That cause is not isolated; `peak --breakdown` at 70,000 to 85,000 is the next measurement. No rate was held for 30 s.
- **Saturation is the sum of all threads:** five CPUs at 50 µs and four at 41 both give about 98,000 a second. Six CPUs for each node of the master's site and four for the others ran only under steal, and showed nothing.
- **The third replay worker on four CPUs has no measurement of its own in a cluster.** Under steal, the far followers' workers waited 12 to 14 µs a command for a CPU.
- The profile covers neither the front end nor the network thread, which have 14 µs of the master's.

## The roofline

On that host, the master's threads outside execution take 22 µs a command: the front end 8, the network 6, compression 2.5, and storage 4. With five CPUs, 120,000 a second leaves 19 µs for execution, at no idle time.
One worker alone on the machine needs 15 to 19 without the profile, so the target needs a faster host, or more CPUs for the master. `append` has one worker, which must take under 16.7 µs for 60,000 a second.
