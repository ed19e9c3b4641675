# A master that lost its large packets stopped all writes

**Found by** an independent tester of the limits and of monitoring (a model). Release 2843095 has it too.

**Symptom.** The master's host dropped its outgoing packets above 1,400 bytes without an ICMP error, as a tunnel with a wrong MTU does. After one write of 6 kB,
nothing committed for the 60 s of the test, while `quorate status`, `/health` and the gauges reported a safe cluster.
If the packets to the master were dropped instead, every 2 kB write at another node got 40003, and small ones committed.

**Cause.** Heartbeats and their acknowledgements are small, and have their own connection, so the master kept its quorum. Monitoring compares votes with the commit index, which had stopped too.

**Test.** `tests/known_bugs/test_known_packet_loss.py`, expected to fail. The bug is open.
