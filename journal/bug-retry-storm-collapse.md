# Goodput collapsed at the start of a retry storm

**Found by** a CI run on saturated CPUs; see [admission.md](admission.md).

**Symptom.** `quorate bench retry-storm --rate 1200 --connections 60 --seconds 4`, on three nodes with links of 3 Mbit/s, lost most of its goodput for the first 2 to 3 s of the storm.

**Cause.** The window started only after 1.5 s of backlog and 200 ms more of growth. Clients that resend every 100 ms multiply the arrivals meanwhile. Each node
then had 800 to 1,900 outstanding writes, and the links carry about 1,000 a second in all.

**Fix.** A retry that joins an attempt shows that clients are timing out. The window starts at once if the retries of 100 ms are a tenth of at least 256 outstanding writes,
and those need over 300 ms.

| goodput a second in the storm's first 2 s, at load averages of 50 to 100 on 32 cores | runs | before | after |
| --- | --- | --- | --- |
| all CPUs | 8 | 238 to 718 | 886 to 1,075 |
| nodes and generator on two CPUs, beside 12 busy loops | 6 | 309 to 941 | 659 to 1,080 |
| on one CPU, beside 4 busy loops | 5 | 52 to 250 | 106 to 451 |

**Cost.** A stall causes refusals sooner if clients resend during it. A write that is no retry does no more work.

**Test.** `WriteTrackerTest.RetriesOfABacklogStartTheWindowAtOnce`.

## Still open: frequent stalls during an overload

The window takes recurring stalls of 100 ms or more for a queue, and stays too small. `HoldsGoodputThroughLongStalls` remains an expected failure.

Another attempt measured the gaps between advances of the commit index, which a saturated bottleneck should not have, and held the target latency at 1.85 times
the recurring gap. In the model, 59 of 60 seeds then kept their goodput. On the real cluster without stalls, the windows grew to 350 writes and the latency to over 500 ms,
and 6 of 13 runs abandoned writes after the storm, against none of 18 with the earlier code. A larger window seems to cause longer gaps by itself. The change was not kept.

A further attempt, in the model only, added a multiple of the latency's mean change between rounds to the target. Three settings held the goodput on all ten seeds, but on 9 or 10 of them
the latency did not return to its target after the stalls. A fourth, with a slower mean, passed the other tests and still failed 10 of the 20 assertions on goodput. None was kept.

`test_goodput_returns_unaided_after_a_retry_storm` still runs alone. It passed 44 of 44 times on saturated CPUs. But on one CPU beside 4 busy loops,
2 of 15 runs of its load abandoned up to 9 writes after the storm, which the test forbids.
