# Handover, restart and catch-up

The problem: in `rolling-restart` at 40,000 a second, stopping the master left gaps of 376 and 506 ms (target 200), and a restarted
node took 7 to 26 s to catch up. All runs here shared the machine with builds and tests, at load averages of 25 to 130, so they used
lower rates. Trust the differences and the counts, not the latencies.

## Where a handover's time goes

Timestamps in the driver, at 15,000 a second, with the first two changes below. Master b1, successor b2:

| after SIGTERM | event |
| --- | --- |
| 1 ms | The sequencer has paused. |
| 3 ms | b2 has voted for the whole log; b1 resigns. Stopping its workers takes 5 ms more, in parallel with the election. |
| 9 ms | b2 has stored its term, in 2 ms. |
| 23 ms | b2 is master: one round trip to site a, and 2 ms for a's vote to be stored. |
| 29 ms | Site a has executed the term's first batch, and resends its writes. |
| 44 ms | So has site c. |

Sites a and b saw gaps of 31 to 58 ms, but site c 184 and 187 ms. My guess had been the two flushes of the term on a busy disk: they took 1 to 8 ms.
The cause was TCP. A follower's connections to other followers carry nothing, so their windows were still 13 segments (`ss -ti`). The
new master must at once send 40,000 commands a second, about 12 MB/s, through them: over 40 ms that is 330 segments, five doublings, plus the backlog of those round trips.

## Changes

| change | gain by itself |
| --- | --- |
| The successor is in the master's site unless another is 3 ms better placed. | The drain needs no round trip between sites. Before, noise in the round trips chose among three nodes. Not timed alone. |
| A new master sends its term's first batch without waiting for the probes. | One round trip before each site resends its writes: 40 ms for c. In the simulator the first commit comes within 19 ms only with it. |
| Padding opens the windows of idle connections between voters (`WindowPrimer`). | The table below. |
| The old master keeps voting during its last checkpoint. | The first commits of the new term need no far vote. Not timed alone. |

Longest gap in site c, in ms, for six restarts of the master at 5,000 a second. The runs alternated. The primed binary also had the datagram copies, which
are idle without loss, and the other commits of those ten minutes.

| | run 1 | run 2 |
| --- | --- | --- |
| without padding | 76, 116, 107, 175, 105, 122 | 61, 132, 127, 86, 154, 127 |
| with padding | 66, 65, 51, 43, 39, 67 | 51, 73, 91, 39, 58, 47 |

At 15,000 a second, one primed run gave 116, 112 and 124 ms in sites a, b and c at a load average of 70. Why the near sites were slower than in
the first run is not explained.

Options for the cold windows:

| option | verdict |
| --- | --- |
| A larger initial window | Needs a route attribute or BPF, so root. |
| Warm the successor's links before a planned handover | Does nothing for a site loss. |
| Datagram copies during slow start | No congestion control, just when the link's capacity is unknown. |
| **Padding, once for each connection** | BBR keeps a window through idle periods: it was unchanged after 12 s. It costs 1.5 MB for a replication link of 40 ms and 0.5 MB for an escalation link, and stops at the first queue. ALPN negotiates it, so a node of an earlier release never gets any. |

A first version primed only the accepting end, since the dialing end's sample was never marked current. `ss` showed it.

## Site loss

At 15,000 a second, two trials: the other sites' gaps were 523 to 539 ms, with one election each and none when the site returned. Three seconds
later p99 was 38 to 48 ms over the floor, on a machine with 29 of 32 cores busy. The earlier miss, 17 ms over the floor, equals the excess of that build's steady
burst (26.7 ms on a floor of 10), so I take it for the hot path's tail and not for the failover's.

Without site a, sites b and c are equally far from a quorum, so noise chose the master when their logs were equal. A master in c then hands over again when
a returns. A node's cost now drops by up to 2 ms if it would be nearer with the unreachable peers back. That is below the 3 ms that move a master.
Without it, `MasterElectedDuringASiteLossStaysWhenTheSiteReturns` fails.

## Restart

A node replayed its log from the last checkpoint, and then had to catch up on what it had missed during the replay. At 30,000 a second, a2 replayed 482,272 entries
in 8.8 s, and took 4.9 s more to recover.

| option | verdict |
| --- | --- |
| Checkpoint more often | Not tried: every node would pay in disk writes all the time. A crash still replays up to 1.5 million entries. |
| **Checkpoint at a clean stop**, at 512 MiB/s, while the node still votes | At 15,000 a second the replay took 0.4 to 1.3 s, and SIGTERM to serving again 1.5 to 5 s. |
| **Up to three rounds** | At a load average of 70, one round took 5.6 s and left 2.8 s of replay. Not timed. |

A restarted node accepted writes as soon as it had executed the current term's first batch, which may be minutes old, and answered them when it had caught up.
`LagDetector` now makes it refuse them. A count alone would miss a backlog of expensive commands, and a delay alone would take one long command for lag, so it uses both.

## Node loss and catch-up

`node-loss` ran once, at 25,000 a second, which already saturated the shared machine. All answers were right, with no election.

| fault of b1 | longest gap in a, b, c |
| --- | --- |
| killed | 62, 116, 73 ms |
| paused | 31, 36, 33 ms |
| each log flush 250 ms late | 38, 45, 45 ms |

So the far site was current. The slow disk is a tracer on the node's `log` thread: a cgroup would need root, and stopping the thread at random moments could
stop it inside a lock. `catch-up` at 30,000 a second was abandoned, since the machine fell below that rate before the site returned. The rate of replay, which bounds catch-up, could not be measured either.
