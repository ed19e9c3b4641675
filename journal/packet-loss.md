# Hiding packet loss

## Problem

At 40,000 commands a second, `lossy` had a p99 of 36 and 45 ms at 0.1% and 1% loss, and 252 and 525 ms in the far site. The log is
about 6,000 packets a second, and each loss stalls its connection for over a round trip. At 1% the 10 ms link is stalled most of the
time, and the 40 ms link always. No TCP setting changes that, and escalations, votes and commit announcements stall alike.

## Options

| option | result |
| --- | --- |
| each voter gets a copy, and a site's voters forward to each other | built: see below. Two connections that are mostly stalled are mostly stalled together |
| the same over more connections, or parity across connections | not built. With 2.5 stalls in progress on the far link on average, it needs about 16 connections a link, and a write to each for every batch |
| a reliable protocol over UDP | not built. It needs congestion control, and fails where UDP is blocked |
| a plain UDP copy beside TCP | not built. 1% of its packets are missing too, and each waits for the stalled TCP stream |
| **a UDP copy with Reed-Solomon parity beside TCP** | built |

TCP stays the reliable, congestion-controlled stream. The copy has no acknowledgements, timers or retransmissions, and serves every
channel without the layers above knowing. It is off until the sender sees a real loss, so a clean link pays nothing.

## One link

`link_delay`: 6,000 bytes every 0.75 ms, 1 Gbit/s. Added one-way delay in ms, p50 / p90 / p99. One run each, at real-time priority on a shared machine
with a load average above 100, where clean links had a p99 of 1.6 to 5.8.

| round trip | loss | TCP alone | with copies |
| --- | --- | --- | --- |
| 10 ms | 0 | 0.23 / 0.39 / 3.4 | 0.23 / 0.39 / 1.6 |
| 10 ms | 0.1% | 0.25 / 0.84 / 10.4 | 0.25 / 0.36 / 8.1 (2.4 in another run) |
| 10 ms | 1% | 2.5 / 10.6 / 13.5 | 0.25 / 0.48 / 3.3 |
| 10 ms | 5% | 10.5 / 17.4 / 23.3 | 0.26 / 0.41 / 5.2 |
| 40 ms | 0.1% | 0.32 / 29.2 / 40.6 | 0.25 / 0.35 / 0.9 |
| 40 ms | 1% | 32.6 / 41.6 / 74.8 | 0.26 / 0.61 / 6.6 |

## The cluster

Commit p99 in ms in the master's, the near and the far site. 4,500 commands a second, 8 s, one run each, all processes at real-time priority on the
shared machine. Without loss: 20.3, 30.5, 60.9.

| | 0.1% loss | 1% loss | bytes a command between sites |
| --- | --- | --- | --- |
| one copy a site | 24.8, 35.7, 98.6 | 33.4, 48.1, 147 | 1,385 |
| one copy a voter, with forwarding | 27.6, 39.1, 72.8 | 34.9, 49.4, 121 | 1,796 |
| **one copy a site, with datagrams** | 19.4, 29.7, 72.9 | 20.7, 31.5, 61.8 | 4,339 |

At higher rates, with the same method, in phases of 7 or 12 s. The far site's 0.1% figures are set by the first second, in which both the rate and the loss begin.

| rate | | 0.1% loss | 1% loss | bytes a command between sites |
| --- | --- | --- | --- | --- |
| 20,000 | one copy a site | 25.9, 37.5, 145 | 38.7, 56.3, 605 | 922 |
| 20,000 | one copy a voter, with forwarding | 24.3, 36.0, 94.6 | 33.6, 48.6, 124 | 1,259 |
| 20,000 | datagrams (more stolen CPU time) | 28.9, 40.4, 172 | 31.3, 42.1, 72.3 | 2,227 |
| 40,000 | datagrams, first run | 27.0, 38.7, 92.5 | 538, 560, 616 | 1,814 |
| 40,000 | datagrams, second run | 345, 389, 408 | 33.5, 44.9, 75.9 | 1,815 |

Each run at 40,000 had one gap in commits, of 589 and 371 ms, in all sites and with no election. A run without loss had one of 272 ms, so I suspect the shared disk, but did not establish that.
In the first run's other seconds, p99 over all sites was 59 to 66 ms at either loss rate, against the far site's floor of 50.

## Costs

- Traffic on a lossy link grows 2.6 times for batches, and more for small messages, which get two parity datagrams each.
- `sendmmsg` was 18% of the network threads' time and receiving 6%. Encryption and parity together were under 1%.
- On a machine without spare cores that made things worse. At 20,000 a second and normal priority, with a load average over 100, p99 in the master's site
  was 301 and 315 ms with copies, against 59 and 79 ms without.
- Each connection pays for its first loss in full, since that is what starts its copies. That is my reading of the far site's 72.9 ms at 0.1%.
- A link that is lossy and too narrow for the copies pays for each attempt. At 100 Mbit/s and 1%, p99 over the first 15 s was 31 ms against 15. Attempts then
  come once in 64 s.
- The emulator's losses are independent. A burst that takes more shards than a block has parity is left to TCP.

## What failed

The first policy waited until a queue had lasted 200 ms, so as not to mistake a pause for congestion. On the narrow, lossy link an attempt then cost 160 to 210 ms.
Now one sample ends an attempt, which costs 65 ms, and the first pause is only 100 ms, so a false alarm is cheap.
