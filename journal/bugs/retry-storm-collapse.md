# Goodput collapsed at the start of a retry storm

**Found by** a CI run on saturated CPUs; see [admission.md](../admission.md).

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

**Symptom.** With recurring stalls of up to 100 and 250 ms, the model completed 69% and 23% of its capacity.

**Cause.** A trace showed latencies of 17 to 260 ms in consecutive rounds, whatever the window's size. Each slow round cut the window by 30%. The test for reductions without effect
compares two rounds, so the noise passed as a rising or a falling queue. When the target did rise, the next fast round reset it.

**Attempt, in b81a41e.** `StallAllowance` adds 1.3 times the recurring gap between commits to the target, but only after the log's rate has fallen by a fifth under the window. It undoes a raise that
gains nothing, and gives none while clients resend over 5% of the writes. Without that last rule, a retry storm had about four times as many timeouts and no more goodput.

Three nodes, links of 10 Mbit/s, 150 connections, and load averages of 30 to 85 on 32 cores. The stalls stop both followers for up to 200 ms, 40% of the time.

| goodput a second | runs | before | after |
| --- | --- | --- | --- |
| `burst --rate 5000` with stalls, before the rule on retries | 1 | 1,832 | 2,670 |
| the same without stalls | 1 | 3,087 | 2,769 |
| late in `retry-storm --rate 2500` with stalls | 3 | 2,023 to 2,768 | 2,422 to 2,936 |
| the same without stalls | 3 | 3,783 to 4,180 | 3,496 to 4,207 |

**Cost.** Admitted writes wait longer during such an overload: the storm with stalls had 1.6 to 2.9 times as many client timeouts. On a narrow link, whose batches leave gaps too,
the allowance outlasts the stalls until it has decayed. It adds no work for each write.

**Undone.** It passed `HoldsGoodputThroughLongStalls`. But an independent tester of the fixes (a model) overloaded those links with 9,000 commands a second and no stalls.
The far site's reads then had a p99 of 3.9 to 8.5 s in 5 of 7 runs, instead of at most 0.9 s. Three runs had 2,306 to 7,504 unknown outcomes, instead of at most 40. That is worse than the bug,
so the test is an expected failure again. Two runs without the allowance had a p99 of 0.35 and 0.51 s.

### Earlier attempts

One attempt measured the gaps between advances of the commit index, which a saturated bottleneck should not have, and held the target latency at 1.85 times
the recurring gap. In the model, 59 of 60 seeds then kept their goodput. On the real cluster without stalls, the windows grew to 350 writes and the latency to over 500 ms,
and 6 of 13 runs abandoned writes after the storm, against none of 18 with the earlier code. A larger window seems to cause longer gaps by itself. The change was not kept.

A further attempt, in the model only, added a multiple of the latency's mean change between rounds to the target. Three settings held the goodput on all ten seeds, but on 9 or 10 of them
the latency did not return to its target after the stalls. A fourth, with a slower mean, passed the other tests and still failed 10 of the 20 assertions on goodput. None was kept.

## Still open: the window outlasts the overload

`test_goodput_returns_unaided_after_a_retry_storm` still runs alone. With the allowance it passed 19 of 20 runs at load averages of 25 to 49; the other abandoned one write after the storm.
With injected stalls, up to 11 were abandoned at 10 Mbit/s, against up to 20 before.

The likely cause, from reading: each stall fills the window, and each refusal keeps it for another 500 ms. A client that ignores `retry_after_ms` then uses its ten attempts within one stall.
The allowance did not remove this. `test_no_write_is_abandoned_after_a_retry_storm_with_stalls` is an expected failure.
