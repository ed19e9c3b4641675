# The link emulator

## Problem

The kernel has no netem, and the latency target leaves 5 ms over the network's floor. The emulator's timing error comes out
of that budget, and any proxy between the load generator and a node would too. Single nodes must be cuttable, it must work
without root, and a crash must leave nothing behind.

## Reaching the nodes from the host

| option | cost |
| --- | --- |
| node wholly inside a namespace, TCP proxy on the host | a hop and two wake-ups on every command |
| node inside, veth pair to the host | changes the host's network; impossible from a user namespace |
| node inside, inherits its listening sockets | hooks in both front ends; the sockets must survive the node's own `execv` |
| **node on the host, peer sockets inside** | one flag |

A network namespace belongs to a thread, and new threads inherit it. So `serve` constructs the node on a thread that has
called `setns`, and the front ends on the main thread. No other module knows about the emulation. One trap: `execv` keeps the
namespace of the calling thread, and in a user namespace a thread cannot return to the host's. So a thread that is started
first does every restart.

## Forwarding

One namespace a node, and one thread a source site. That thread owns the queues of the links that leave its site, so the
shared bandwidth needs no coordination. Traffic inside a site goes through it with no delay. A veth bypass would save the 9 µs
below, but cutting one node would then need route changes, so it was not built.

Extra one-way delay in µs: UDP, 300 bytes, 5 ms link, kernel receive timestamps, 4 s a run, load average about 3 from other
work on the 32-core virtual machine.

| packets a second | mode | p50 | p99 | p99.9 | cores |
| --- | --- | --- | --- | --- | --- |
| 100,000 | spin (two runs) | 20, 19 | 157, 153 | 525, 301 | 1.0 |
| 10,000 | spin | 9 | 27 | 50 | 1.0 |
| 100,000 | sleep | 77 | 1,414 | 2,794 | 1.0 |
| 10,000 | sleep | 87 | 423 | 1,805 | 0.54 |
| 1,000 | sleep | 131 | 688 | 2,113 | 0.08 |

Spinning cuts the p99 by a factor of 9 to 15, so it is on when there are 8 cores a site and over 3,000 packets a second.

Wrong guess: that the timer slack matters when sleeping. At 20,000 packets a second, three alternating runs each, a slack of
1 ns gave a p99 of 2,592, 982 and 311 µs at 0.61–0.66 cores, and 100 µs gave 1,525, 526 and 639 µs at 0.57–0.62. The
noise is larger than any difference, so the default slack stays.

An offloaded packet of 64 KiB takes 0.5 ms at 1 Gbit/s and 26 ms at 20 Mbit/s, so delivering it whole would distort timing.
It is split at each lost segment and after every 100 µs of transmission time. One TCP flow (BBR) carried 961 Mbit/s of
payload, and 942 Mbit/s at 0.1% loss.

Found by running without `CAP_NET_ADMIN`: `SIOCSIFTXQLEN` fails in a user namespace. There the TUN queue keeps its 500 packets.

## Cleaning up

`PR_SET_PDEATHSIG` fires when the parent *thread* exits, and cannot remove a directory. Instead a helper process waits for the
end of a socket. Each node sends its own process ID there before `execv`, so none can be missed.

## Real-time priority instead of spinning

Spinning needed 16 cores a site, so no three-site benchmark used it, and it is gone. A sleeping forwarder waited for a core like any other thread, twice for each packet. It now asks for `SCHED_FIFO`.

Added one-way delay of 8-byte messages through `link_delay`, whose two ends ran at normal priority, on a shared machine:

| load average | before: p50, p99 in ms | after |
| --- | --- | --- |
| 76 | 0.13, 0.63 | 0.14, 0.52 |
| about 200, three runs | 0.84, 12.6; 0.42, 4.8; 0.31, 7.4 | 0.39, 6.1; 0.40, 6.9; 0.21, 7.5 |

So the ends' own waits dominate, and the gain is small there. With datagram copies at 1% loss, where the old forwarders spun on the busy machine, p90 was 8.7 ms, and 0.7 ms in a later run with the new ones.
The cost is that real-time threads have no timer slack, so fewer deliveries share a wake-up: 1.0 cores in `burst` instead of 0.8, and twice the CPU time on one nearly idle link.

On a slow link each segment was its own delivery, which took 0.68 cores at 72 Mbit/s of 100. Segments of one offloaded packet are now delivered together for up to 400 µs of transmission.
That delays no packet's last byte.

## Polling for the near sites

With six nodes the links carry about 60,000 packets a second, by estimate, and a sleeping forwarder costs each up to two wake-ups. These are the ms that the way to the slower follower of b, and the way back, take over 5 ms.
The gain is the measurement's, not the server's.

| forwarders | median | slowest 1% |
| --- | --- | --- |
| a sleeping one for each site; two runs | 0.70, 0.85; 0.45, 0.53 | 2.3, 1.5; 2.1, 0.9 |
| one polls for all, on the CPU that the disk interrupts; two runs | 1.41, 1.46; 0.81, 0.81 | 2.2, 2.0; 1.1, 1.6 |
| **one polls for a and b on a quiet CPU, and c's sleeps**; on another machine | 0.60, 0.57; 0.35, 0.33 | 1.2, 1.9; 0.7, 1.5 |

The second row collapsed at 4,000 batches a second, with a p99 of 40 ms.
