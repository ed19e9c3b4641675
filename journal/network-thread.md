# The network thread, and the waits on the commit path

## Problem

The thread took 9 to 10 µs a command on a follower and 16 on the master at 40,000 a second. The budget was 6 and 9, with the shared votes included.
Its cost follows the messages and wake-ups, not the commands: it was about the same at 20,000 a second.

All local figures are single runs of 6 to 9 s on a shared machine, on which one binary's followers took from 1.6 to 2.4 cores within a minute. Counts are reliable; a difference of under 20% in time is not.

## What was tried

The first four rows were toggled one at a time in one binary. Reads and writes are the thread's system calls a second.

| change | without it | with it | kept |
| --- | --- | --- | --- |
| Commit indexes, votes, read confirmations and read replies ride on batches; read requests and escalations leave with a vote | master: 12,600 reads, 12,200 writes, 638 ms/s; followers 345–447 | 5,800 reads, 6,200 writes, 524 ms/s; 296–345 | yes |
| Votes and read requests share the escalation connection | master: 6,700 reads; follower: 2,700–4,200 writes | 5,500; 2,500–3,800; no measurable change in time | yes |
| `VoteGate`: only the second of flush and replay wakes the thread | followers: 2,300–2,500 wake-ups | 1,900–2,100; no measurable change in time | yes |
| All votes to all voters | | see [shared-votes.md](shared-votes.md) | off |
| One timer; client threads wake the thread only after a pause | not timed alone | | yes |
| OpenSSL on the socket, without Asio's TLS stream | not timed alone | | yes |
| The executable's text on huge pages, by a preloaded library | 604 and 348–405 ms/s | 575, 611 and 329–397 | no |
| Up to 640 KiB/s, a copy for each voter instead of the relay | see below | | no: d4176f5 |

Every wait for another message is limited to a sixth of the round trip to a quorum, and to 1.5 ms. An idle node waits for nothing. So the sequencer should seal about once a millisecond.
The other follower of the master's site at first also held its writes for a vote. That was 0.6 ms at p50 and 1.4 at p90 of the headline latency, so only remote sites do.

Alternating, in µs a command: 10.8 on the master and 5.3–6.5 on followers; before, 15.9 and 8.6–10.4; then 13.3 and 7.1–8.4. **The master's budget is missed, and the followers' is met only on a quiet machine.**

An idle node, 5 to 8 s after its start, used 5.7 to 8.8% of a core in all its threads, against 8.4 to 10.5 before. **That misses the 2%**; I did not break it down by thread.
At 60 commands a second, one run each, the medians were 12.4, 12.9 and 42.7 ms against 12.2, 23.7 and 53.8, and site a's p99 13.8 against 12.8.

## Where the rest goes

In ms a second, from a profile on a busy machine with about 750 batches a second:

| | master | follower |
| --- | --- | --- |
| OpenSSL | 81 | 48–61 |
| sending, with the emulator's wake-up | 68 | 40–65 |
| receiving, most of it TCP's acknowledgement | 68 | 22–26 |
| sleeping, `epoll` and the timer | 64 | 58–68 |
| waking other threads | 42 | 26–35 |
| tracking this node's writes and answering them | 54 | 34–43 |
| the consensus core | 54 | 18–23 |
| allocation, copies, Asio and the rest | 155 | about 100 |

A TLS record costs about 14 µs, of which the cipher's work on its bytes should be under 3. I take that for cold caches, as for the 10 µs of one pass of the core; there are no hardware counters to check it.
My estimate of 15 µs for each event was wrong by a factor of three. The profile is flat, so the lever that is left is the batch interval.

## One write, hop by hop

Medians in ms. Separate machines: six with 4 cores, 2,000 commands a second, links through tunnels, and a least round trip of 8.8 between a and b. One machine: 40,000 a second, with 2.2 CPUs stolen.

| step | separate machines | one machine |
| --- | --- | --- |
| submitted → escalated | 0.1 | 0.2 on the master, 0.6 elsewhere |
| a round trip inside a site | 1.7 | 0.8 |
| escalation received → next batch sealed | 0.3 | 0.7 |
| sealed → handed to the transport | 0.1 | 0.1 |
| master → b1 → master, on the wire | 9.7 | 11.2 |
| what the relay to b2 adds | 1.4 | 0.5 |
| received → flushed; executed; voted | 0.7–1.1; 0.3–0.5; 0.7–1.3 | 1.1; 1.6; 1.8 |
| sent → committed on the master | 12.7 | 14.0 |
| submitted → answered: master; its neighbour | 13.7; 15.6 | 15.8; 17.4 |
| in b; in c | 15.0–15.6; 43.7–44.7 | 17.6–17.9; 48.0 |

Pacing and batching cost 0.5 ms of the 5 to 7 above the floor on separate machines. The rest is the tunnels' hops and the slowest of four flushes. Far voters no longer delay their flushes; only non-voters do.
Clients there saw medians of 16.8, 27.0 and 56.7 ms before the shared votes, and 16.5, 18.0 and 47.5 after.

I expected a copy for each voter at a light load to save the relay's 1.4 ms. Site a's median was 17.4, 17.3 and 17.6 with it, and 16.5, 16.1, 17.6 and 15.9 without. That load was at the threshold, so only a third of the
batches took the direct way, and the idea is not refuted; but nothing showed a gain, so it was reverted.

## The transport's devices

| device | without it | with it | |
| --- | --- | --- | --- |
| datagram copies: `lossy` at 20,000 a second, p99 in a, b, c | 0.1%: 28, 29, 102; 1%: 37, 39, 251 | 19, 20, 75; 21, 22, 52 | kept |
| BBR restarts: a 14 s burst at 20,000, p99 | 43, 159, 264 | 19, 20, 50 | kept; one run each, eight minutes apart, and `lossy` showed no difference in 6 s phases |
| their short interval: `narrow` at 100 Mbit/s, p99 in a | 119 | 48; 181 in a later run | undecided, kept |
| padding | not measured again: [handover.md](handover.md) | | kept |

`lossy --seconds 6` at 40,000 a second had a p99 of 18.7 ms at 0.1% and 20.8 at 1%, within its targets of 20 and 50. The far site's 81 ms at 0.1% misses its floor + 10, probably because each connection pays for its first loss.
**`narrow` misses its 25 ms**, with medians of 16 to 17. In the worse run the far site's p99 was 3.2 s. I did not find the cause. The stream was last measured at 72 Mbit/s, so any stall or second copy drains slowly; fewer bytes a command would help most.
