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

## A path that also drops packets of 1,064 bytes

It had the old symptoms, since the limit was a constant.

**Fix.** The size follows from progress. A connection with limited segments sends 3 KiB of padding at once. If it, or its handshake, stalls before that many bytes are acknowledged,
the next attempt has half the limit, down to the kernel's minimum of 88 bytes (`Connection::choose_next_segment_limit`). Any other stall starts at 1,024 again, so outages do not add up.
Consensus takes no part, so the fix cannot start an election.

Monitoring missed any stop of commits under a live master, such as a full `TMPDIR` on both followers. A voter now also compares its vote with the master's,
and reports `can_vote: false` once it is 3 s behind. `/health` does not use that field.

**An attempt that did not suffice.** With halving alone, the first write took over 4 s in 2 of 12 runs. The stall detector measured the time since any acknowledgement, which small packets can renew.
It now also requires the cumulative acknowledgement to advance. That this caused the two delays was not confirmed, and no test isolates that rule.

**Measurements.** Nodes dropped received packets above 800, 400 or 250 bytes, at the master's site or at the others, idle or loaded. Of 144 writes of 27 kB, 143 committed, the slowest in 4.9 s.
One got 57P03 from a node that had fallen behind during the search. Only two runs with 250 bytes changed the term.
After 15 s with 3%, 15% or 30% loss, and after large writes over 2, 10 and 50 Mbit/s, no connection had a limit below 1,024. The term changed once, with 30% loss.

**Cost.** Each halving takes about 0.5 s. A limit stays until its connection is replaced, also after the path is repaired. A long command that all writes wait for now shows as stalled voters.

**Tests.** The cases of 800 and 400 bytes of the test above, and `test_status_reports_followers_that_do_not_vote_while_nothing_commits` in `tests/cluster/test_stalled_voter.py`.
