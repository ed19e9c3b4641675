# A node that replayed its log counted as lost

**Found by** an independent tester of consensus (a model), by reading.

**Symptom.** All six nodes restarted together, one site behind and one rolled back. The only current site replayed its log for 6 s, the others trusted their disks after 3 s, and 36 acknowledged rows were gone.
Likewise `force-quorum` removed a survivor that still replayed, and went on without its 26 rows.

**Cause.** A node has no consensus core until its replay ends, and answered nothing. The most recent nodes replay longest. The simulator started nodes in no time, so it could not find this.

**Fix.**

- A replaying node dials its peers and the nodes of its cluster file, and sends them a `ReplayNotice` with the end of its log every 100 ms. It must dial: voters that were rolled back to a single site do not know it.
- While such a log is more recent than all replies, a node neither forms a cluster, nor trusts disks, nor ends the wait of a single site for later voters, nor accepts `force-quorum`.
- The commands treat a node whose link is up as present, whatever keeps it from answering. That also covers the upgrade of a directory. `force-quorum` gives a silent node 9 s instead of 3 s.
- A node also refuses `force-quorum` if it reaches a node with a more recent log that the operator's host does not, or has listened for less than 0.5 s.

**Why it is safe.** A notice is never counted as a reply, so it can only remove decisions. Counting it would be wrong: a reply also promises that the sender has recorded the requester's incarnation.
If the announced log is no more recent than the best reply of the same history, that reply has all of its commits, so nothing is lost by not waiting.

**Options.** Waiting for every replaying node is simpler, but a replay that hangs would then stop a cluster that five voters can restart. So a recovery that its peers confirm does not wait.
The simulator then lost writes in some runs with one site wiped and another rolled back, which is outside the fault model. The wait is cheap there, so a node that knows of a bad disk and relies on restarted ones waits too.

**Cost.** A replay of the most recent log that hangs now blocks the trust in disks, until an operator stops that node. The waiting nodes name it.
A node that is still opening its files has no links, and cannot be told from one that is down.

**Test.** `tests/cluster/test_recovery_during_replay.py`, and [the simulator's outages](../outage-simulation.md).
