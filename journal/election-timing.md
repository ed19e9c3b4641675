# Election timing

Writes must resume within 1 s of the master's site going silent, and the new master needs about 150 ms. So the election has 650 ms,
with some slack. With a site gone it needs all four remaining votes, over 40 ms round trips. Yet a lost packet or a scheduling stall must cause no election.

| part | time |
| --- | --- |
| silence before the best placed voter starts: above one TCP retransmission timeout (200 ms) plus a heartbeat interval and a round trip | 350 to 370 ms |
| if its log is too short, the voter that refuses it starts at once | 20 ms |
| pre-vote and vote | 80 ms |

That leaves no room for a split vote, which costs another 400 ms or more. Random timeouts only make one unlikely, so there are two rules instead.
Voters time out 50 ms apart, in order of placement. And a voter that grants a pre-vote to a better candidate (by log, then placement, then ID) holds back for 150 ms.

Simulated time from the loss of site a to a new master, 250 seeds each, with logs of uneven length:

| messages that stall | least | median | p95 | most | split votes |
| --- | --- | --- | --- | --- | --- |
| none | 437 ms | 461 ms | 487 ms | 500 ms | 0 |
| 1% | 437 ms | 469 ms | 607 ms | 1059 ms | 1 |

A stalled message waits for a round trip, and one in ten for 200 ms more. A planned handover leaves a gap of 36 ms between commits, without the driver's own time.

Wrong guess: a voter yielded once, to the first better candidate. When the old master could send but not receive, all yielded to it, and then
started together. That failover took 1,056 to 1,666 ms over 60 seeds, about half of them with a split vote. Now a voter yields once to each candidate that it can reach: 946 to 986 ms,
of which 800 are the master's wait for a quorum.

The core's clock advances by at most 100 ms a tick. A paused process or a clock jump therefore expires no timer before the queued heartbeats are read.

## A master that cannot commit

A master counted every follower that answered. With a cut from one site and a neighbour that could not vote, it kept four of six, and its heartbeats kept the other site from an election.

| option | verdict |
| --- | --- |
| Resign after a time without a commit | Rejected: a long command would cause elections. |
| Followers report whether they can vote | Chosen. One that reports a hang still counts while it keeps up. |
| Also hand over after 800 ms without a commit, to a voter that has executed the batch and reaches more voters | Chosen: a follower needs 1.5 s to notice a hung log, and 5 s for its other files. |

The longest gap between acknowledgements of one client at c1, on six emulated nodes, in three runs. Four clusters shared the machine.

| fault | seconds |
| --- | --- |
| a cut from b, and the master's neighbour has a hung log | 1.24, 1.14, 1.23 |
| a cut from b, and the neighbour cannot recover | 0.98, 0.96, 1.00 |
| the master's site is isolated | 0.55, 0.53, 0.53 |

The first release had no master that b and c agreed on after 60 s in the first two cases. Not covered within 2 s: a hung page store on a needed follower, when no voter reaches more voters than the master does.
