# The load generator and its checks

## Problem

The target is a p99 of 15 ms on a floor of 10 ms, so the generator's own error must stay far below 5 ms at up to 200,000 requests a second.
The checks must find one wrong row among ten million, on six nodes.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Statistics | Histograms, or a record for each request | A record for each. The checker needs each command's user and outcome anyway, and any window, gap or percentile can then be computed exactly after the run. |
| Checking contents | Checksums in SQL, or fetching every row | Fetching. SQLite has no hash function, so a checksum in SQL could only sample the note. Contents are a function of the seed and the receipt ID, so nothing is stored. The same statements run on PostgreSQL. |
| Reads | Pipelined with the writes, or one a connection | One a connection. A read waits for its connection's earlier commands, which would charge a commit's latency to it. |
| Packets | libpq 15 writes to the socket at every Sync | Requests that fall due within 100 µs go to one connection under `TCP_CORK`. The gain has not been measured by itself. |
| A silent node | A fixed timeout, or one that depends on the other nodes | 300 ms while other nodes acknowledge writes, and 3 s while none does. With one short timeout, every client would reconnect and resend during every election. |

## Measured

All on a 32-core machine that compilers kept busy, so latencies say little.

- PostgreSQL 18 with asynchronous commits sent 4,360 to 4,430 bytes a command between sites, at 4,000 and 5,000 commands a second.
- At 3,000 commands a second the generator used 0.3 cores. With all cores busy its lag had a p99 of 6 to 10 ms, so its threads now ask for a higher priority.
- The kernel's `write_bytes` showed 66,000 to 136,000 bytes a command for PostgreSQL's buffered WAL writes, far above the WAL's size. It cannot be compared with direct I/O.

## Wrong guesses

- A fault at the very end of a measured phase hit the commands still in flight, and raised that phase's p99.9 from about 100 ms to 900 ms. Phases now have an unmeasured tail.
- epoll events first carried pointers to connections. A child process shares closed sockets until it calls exec, so an event can outlive its connection. They now carry IDs.
- One login at a time for each node was enough on loopback. Across 40 ms links the start took 35 s, so logins to other machines now run in parallel.

## Replacing libpq

A run took 12 s to open its 1,560 connections. Each login waits for a linearizable read (40 ms in the far site), one thread logged in to each node, and libpq 15
derives the SCRAM keys again every time. It also writes to the socket at each Sync and allocates a result for each reply.

| option | verdict |
| --- | --- |
| more login threads with libpq | removes the round trips, but keeps about 14 ms of CPU a login: 140 core-seconds when 10,000 clients reconnect beside the nodes. Not built |
| libpq for the login, then its socket | the same cost. Not built |
| **a client of 250 lines on the front end's message classes, with cached keys and up to 32 login threads a node** | the first second of load ends 3 s after the command starts, with TLS, on a machine with a load average of 60 |

At 40,000 commands a second to PostgreSQL the generator now takes 0.2 to 0.4 cores. The final check takes about 2 s after a short run, of which 1 s is the delay of
unique jobs; it still fetches every row.

A read or a setup request on a half-open connection was never answered, because only writes counted towards a node's silence. Any connection that owes replies is now
closed after 10 s without one.

## Finding the peak

Fixed steps of 20,000 a second could miss by a third. The search multiplies the rate by 1.44 and bisects twice. It needs a verdict before the exact percentiles exist, so it
counts the acknowledgements later than 50 ms; the reported rate still comes from the exact figures. After a missed step the backlog drains first.

## Read rate of replicas

One machine caps the total, so each node is confined to one core, and two connections a node keep 64 reads in flight. With all cores already busy, 6 nodes answered 150,000
session reads a second, and 30 nodes on 24 cores 546,000.

## The generator's own stalls

Its threads share six CPUs with the emulator's real-time threads. Local runs of 4 to 6 s at 40,000 a second:

| generator's threads | lag p99, ms | commands over 1 ms late |
| --- | --- | --- |
| nice -10 | 4.8; 10.6 | 5.7%; 8.4% |
| **real time, below the emulator** | 0.24; 0.46 | 0.03%; 0.22% |

Real time is used only where no node shares those CPUs. At 160,000 a second, three quarters of it refused and retried, the generator offered the full rate on 4.3 cores with a lag p99 of 0.65 ms.
It still delays 2.5% of the commands in `connections`, and 3.9% in `blocks` at 40,000. The report flags such runs.

## The final check

Every node's rows are still fetched, but a range is compared with the histories once, and equal rows are only hashed. 855,000 receipts on six nodes took 1.9 s, of which 1 s is the jobs' delay.
It was not timed before the change, nor after a peak of 120,000 a second, which the cluster does not reach.
