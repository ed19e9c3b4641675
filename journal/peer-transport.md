# TCP settings and reconnection between peers

The link emulator gave a 10 ms round trip at 1 Gbit/s. One node sent 4,000 bytes every 0.5 ms (64 Mbit/s) for 24 s, and
the other echoed 8 bytes. Each figure is one run on a machine with a load average of 30 to 40, which alone puts p99 near
22 ms.

## Congestion control

p99 of the echo, in ms:

| | no loss | 0.1% loss | 1% loss |
| --- | --- | --- | --- |
| CUBIC, minimum RTO 11 ms | 22 | 8,600 | 19,600 |
| BBR, default minimum RTO (two runs) | 25, 42 | 135, 127 | 196, 211 |
| BBR, minimum RTO 11 ms (two runs) | 131, 23 | 138, 131 | 292, 157 |
| BBR restarted every 5 s, default minimum RTO | 23 | 29 | 48 |
| **BBR restarted every 5 s, minimum RTO 11 ms** | 21 | 25 | 41 |

CUBIC cannot carry the rate under loss. Plain BBR can, but stalled for about 210 ms at a time, in some runs with no loss
at all. That matches its PROBE_RTT phase: after 10 s without a new minimum round trip, the window is 4 packets for 200 ms.
That is 2% of the time, so it sets p99. Selecting Reno and then BBR again restarts the 10 s timer and keeps the window;
doing so every 5 s removed the stalls. The cost is a new start-up phase each time, which briefly overfills a saturated
link's queue, so the snapshot channel is left alone. On a 20 Mbit/s link offered 24, goodput was the same with and without.

I expected the minimum RTO to matter most. With a message every 0.5 ms, later packets reveal a loss first, so it
gains only 7 ms at p99 and 17 ms at p99.9 under 1% loss.

## Healing after a partition

TCP doubles its retransmission timeout, so an old connection can stay silent for as long again as the partition lasted.

| option | drawback |
| --- | --- |
| a short `TCP_USER_TIMEOUT` | also closes a connection whose peer has paused with a full window |
| application pings with a timeout | cannot tell a slow link or a paused peer from a partition |
| **poll `TCP_INFO`; dial a replacement while retransmissions go unanswered** | one system call for each link every 50 ms |

Only the last was built. The old connection stays until its replacement is ready, so a false alarm loses nothing. Attempts
overlap, one every 100 ms, because the kernel repeats a SYN only after a second.

Time from the heal to the echo of a new message, in ms, three runs:

| partition | 150 ms | 330 ms | 700 ms | 1.5 s | 3.1 s | 6.4 s |
| --- | --- | --- | --- | --- | --- | --- |
| | 104, 103, 61 | 61, 62, 71 | 80, 134, 145 | 62, 85, 92 | 134, 67, 73 | 136, 171, 126 |

The overloaded 20 Mbit/s link, with 5 s of backlog, kept its first connection in every run. So did a receiver that
stopped reading for 1 s at a time under 320 Mbit/s.

## One connection for both directions

With a connection for each direction there is no tie to break, but a node would not learn that replies to it were lost,
and could not answer a node outside its configuration. So connections are bidirectional, either end dials, and a fixed
rule settles crossed hellos.

## A wrong guess

`SSL_VERIFY_PEER` on the shared context, meant to stop a server from presenting a certificate instead of the key, made
OpenSSL's server side refuse the pre-shared key as a session without a context. Only clients set it now, and a test
presents such a certificate.

## What the transport adds on a clean link

I suspected BBR's pacing and its restart every 100 ms. Both are harmless. The restarts keep BBR in start-up, where `ss` showed a pacing rate of 0.6 to 1.2 Gbit/s for a stream of 72 Mbit/s.
`link_delay` at real-time priority, 6,400 bytes every 0.75 ms over 10 ms and 1 Gbit/s: 0.23 ms at p50 and 0.70 ms at p99, including the emulator and 0.05 ms of transmission.
Messages of 8 bytes had 0.14 and 0.52 ms.

A step of 20 times in the rate cost slow start: at most 4 to 10 ms on that link, and about 50 ms over 40 ms, once. That was measured before idle windows were opened with padding.

## The network thread's CPU time

At 40,000 commands a second on a shared machine, in one second:

| | cores | sends | receives, with the empty ones | `epoll_wait` | `timerfd_settime` | context switches |
| --- | --- | --- | --- | --- | --- | --- |
| master | 0.45 | 5,300 | 9,200 | 5,000 | 2,000 | 3,700 |
| follower | 0.20 to 0.31 | 1,300 to 2,200 | 1,900 to 2,800 | 4,700 to 5,900 | 1,700 to 1,900 | 2,600 to 3,500 |

The time is in sleeping and in waking other threads, which includes the emulator's for each send: 30% of the samples were in the scheduler and the wake-up locks. So it follows the number of messages,
which the pacing intervals fix whatever the rate. By those intervals, about two thirds of the master's messages serve linearizable reads.

Two changes were made, neither timed alone. An idle connection is no longer sampled or restarted: that had been a fifth of a quiet node's system calls, and grew with the number of nodes. A message that lies
within one TLS record is delivered in place. Driving OpenSSL without Asio would save the empty receives and some `epoll_wait` calls, at most 5% by the profile, and was not built.

What grows with the rate is outside the transport: tracking writes, and queueing escalated ones. The latter takes the queue's lock for each command, and that lock stood out in the master's profile.

## Key renewal

OpenSSL never renews a TLS 1.3 key, and RFC 8446 allows about 2^24.5 records for one AES-GCM key. Reconnecting would cost a resend and a cold congestion window.
Instead each sender calls `SSL_key_update` between two writes, once it has sent 2^14 records. That is far below the bound, so tests and ordinary runs pass through it.

Datagrams are lost and reordered, so they cannot signal a change. Their key is derived from the stream offset, which each one carries: a new key for each 64 MiB.
The root key lives as long as the connection, so this bounds the use of each key, and adds no forward secrecy within a connection.
