# Did the new dialect and the fault handling slow the burst?

Probably a little. Three alternating comparisons of `quorate bench burst` at 40,000 a second against 279b3df, each on another 32-core machine. Every answer was right.

| comparison | version | stolen CPUs | p50, ms | p99, ms | master, µs a command |
| --- | --- | --- | --- | --- | --- |
| 15 s, old first | 279b3df | 15.6; 9.6; 1.2 | not kept | not kept | 144; 101; 94 |
| | d4d92a9 | 12.5; 8.7; 1.2 | not kept | not kept | 126; 100; 95 |
| 30 s, old first | 279b3df | 1.4; 1.2; 1.7 | 19.3; 18.4; 19.9 | 83; 37; 41 | 96; 95; 93 |
| | c01ceb3 | 4.2; 3.9; 5.0 | 27.4; 27.2; 32.2 | 63; 109; 148 | 93; 92; 90 |
| 30 s, new first | 279b3df | 0.2; 0.1; 0.0; 0.0 | 16.4; 15.8; 15.4; 15.5 | 37; 25; 35; 29 | 96; 96; 94; 94 |
| | c01ceb3 | 0.7; 0.2; 0.2; 0.0 | 25.8; 16.8; 16.3; 15.5 | 119; 42; 41; 26 | 104; 98; 99; 94 |

I first took the first comparison for "no slower". In the second, the new version had three times the steal in every pair, so the third swapped the order.
That much steal did not recur, but the new version again had the higher p50 in three pairs of four, and 2% more CPU time by the host's count: a median of 798 s against a range of 776 to 786.
The machine also became quieter through that comparison, which favours whichever version runs second. Two of the new version's seven 30 s runs had busy errors, and none of the old one's.

No cause has been isolated. Candidates on a command's path are the wider checks of UTF-8, the crash checks, the accounting of results' memory, and the larger thread stacks.
Instruction counts of `executor_benchmark` would separate those better than further bursts.

## After the first speed work

The 2% was never traced to one cause. It is outweighed: in three alternating bursts of 30 s on a separate machine, 885fffb took 95 to 99 µs on the master and 72 to 80 on a follower, against 108 to 111 and 83 to 91
for 279b3df. That host was slow, so 279b3df did not hold the rate and spent some of that time on refusals. docs/performance.md has the latencies.

Three local bursts of 15 s, alternating in this order, on a faster host. The first new run has the worst p99, for an unknown reason, and 656 busy errors.

| | stolen | p50 in sites a; b; c | p99 in a | master, µs | followers, µs |
| --- | --- | --- | --- | --- | --- |
| 279b3df | 0.3 | 18.9; 30.1; 61.3 | 44 | 98 | 71 to 74 |
| a6e036f | 0.9 | 16.1; 17.6; 48.0 | 120 | 79 | 63 to 66 |
| 279b3df | 2.6 | 35.9; 49.6; 81.3 | 114 | 93 | 73 to 77 |
| a6e036f | 2.9 | 27.2; 29.7; 64.0 | 62 | 89 | 71 to 73 |
| 279b3df | 0.8 | 22.3; 34.0; 65.5 | 48 | 94 | 70 to 73 |
| a6e036f | 0.2 | 16.2; 17.9; 49.0 | 34 | 83 | 65 to 68 |

One run each of `append --seconds 5` at 40,000 offered: goodput 24,202 for 279b3df, and 39,623 with a p50 of 119 ms for a6e036f.
