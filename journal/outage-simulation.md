# Simulating outages, replays and the operator

**The problem.** A tester found four losses of data in recovery by reading, after the simulator had passed tens of thousands of seeds. Its nodes started in no time, its operator never made a plan,
and its checker excused any loss after a trusted disk.

**The change.** A node can take a replay time, in all kinds of run. `simulate --outages` draws a lagging site, a fate for each site (restarted, absent, paused, rolled back or wiped), replay times of up to 10 s and the bandwidth.
Its operator makes a plan with the commands' own code, at a random time, and does not wait for replays. A site may be cut off while the plan is carried out. After a forced quorum, a node may be added and the survivors may restart.
It has two rules, neither of which names a bug: the cluster resumes with every commit that a started node holds, and removed nodes stop when they return.

Seeds 0 to 999, with one fix removed at a time, at the commit that added this file:

| removed | failing seeds | the first ones |
| --- | --- | --- |
| nothing | 0 | |
| recovery [waits for a replay](bugs/replay-counts-as-loss.md) | 9 | 39, 43, 178 |
| `force-quorum` is refused beside a replay | 18 | 60, 174, 199 |
| [any survivor expels](bugs/removed-nodes-miss-the-master.md) | 20 | 54, 134, 140 |
| a replaying survivor expels | 9 | 30, 123, 129 |
| the permit [names its log](bugs/trust-accepts-partial-log.md) | 5 | 23, 316, 334 |

The last bug did not show in 400 seeds until the runs drew slow links, and gave two sites the same fate more often.

The runs also found two gaps in the first fixes. A node accepted `force-quorum` before the first notice had reached it (seed 715). And with one site wiped and another rolled back, 27 of 10,000 seeds
lost writes or repeated a term, although the nodes with the writes were only replaying. With [the witness](witness.md) and its skip of terms, none of seeds 0 to 9,999 fails.
