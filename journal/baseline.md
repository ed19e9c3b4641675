# The baseline

Tag `baseline`, commit 9783de0: the first commit that was seen to run `quorate bench` from start to finish at 40,000 commands a second with right answers.
It does not hold that rate.

`quorate bench --seconds 20`, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs, alternating with commit 40aa7ac. At most 0.2 cores were stolen.

| | `baseline` | 40aa7ac |
| --- | --- | --- |
| goodput, commands a second | 19,170; 23,071; 20,020 | 40,092; 39,988; 40,008 |
| p50 in the master's site, ms | 1,195; 1,167; 1,026 | 19.9; 18.0; 21.5 |
| p99 in the master's site, ms | 12,595; 11,557; 11,458 | 88.7; 68.3; 70.9 |
| busy errors | 1.8, 1.4 and 1.7 million | 351; 0; 0 |
| CPU a command on the master, µs | 169; 156; 164 | 108; 107; 108 |
| CPU a command on a follower, µs | 86 to 96 | 75 to 79 |
| bytes a command between sites | 883; 853; 814 | 728; 731; 728 |

The baseline's CPU figures include its refusals. [burst-tuning.md](burst-tuning.md) has the steps between the two.

## Against 37a730f

Three alternating bursts of 15 s, with no steal: goodput 21,293, 22,116 and 21,484 a second for `baseline`, and 40,070, 40,028 and 39,980 with no busy error. The p50 was 16.1 to 16.5 ms.
The p99 was 47.4, 37.7 and 81.1 ms. CPU time a command was 103 to 104 µs on the master and 71 to 76 on a follower, so the gain since 40aa7ac is in waiting, not in work.
