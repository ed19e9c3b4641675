# A master that lost its large packets stopped all writes

**Found by** an independent tester of the limits and of monitoring (a model). Release 2843095 has it too.

**Symptom.** The master's host dropped its outgoing packets above 1,400 bytes without an ICMP error, as a tunnel with a wrong MTU does. After one write of 6 kB,
nothing committed for the 60 s of the test, while `quorate status`, `/health` and the gauges reported a safe cluster.
If the packets to the master were dropped instead, every 2 kB write at another node got 40003, and small ones committed.

**Cause.** Heartbeats and their acknowledgements are small, and have their own connection, so the master kept its quorum. Monitoring compares votes with the commit index, which had stopped too.
The transport did detect each stall after 200 ms, but the replacement connection had the same segment size, and stalled again.

**Fix.** The first connection attempt of a stall sets `TCP_MAXSEG` to 1,024, which limits both directions (`Link::make_socket`). It succeeds only if the path delivers a handshake
while retransmissions go unanswered. The master stays, and writes commit again. A resignation would not have helped the writes that travel to the master,
nor a cluster in which every path has the fault. The kernel's own probing, `net.ipv4.tcp_mtu_probing`, is off by default and has no socket option.

With the fault at one, two or all three sites of a loaded cluster, all 72 writes of 12 kB committed. The slowest took 0.8 s, and each node's later ones at most 0.12 s.

**Cost.** An outage that ends just before the first attempt, or heavy loss, also leaves a connection with small segments until it is replaced. Headers are then 4.9% of its
bytes instead of 3.5%. None of the master's 20 connections had them after an outage of 3 s, or after 15 s with 3% loss. The effect on throughput was not measured.

**Test.** `test_large_writes_commit_over_a_path_mtu_black_hole` in `tests/cluster/test_partitions.py`.

**Still open.** A path that also drops packets of 1,064 bytes, but delivers heartbeats, has the old symptoms, and monitoring misses them. That is below IPv6's minimum MTU of 1,280.
No fix was tried: it needs repeated stalls to reach the election and the status. `tests/known_bugs/test_known_packet_loss.py` shows it.
