# Writes never resumed after a restart with one link down

**Found by** an independent tester of replication (a model).

**Symptom.** After a restart of all nodes with sites b and c unable to reach each other, only site a recovered. The same happened while one node caught up on an empty disk and another was down.

**Cause.** A node may trust the disks only if no voter shows that the cluster has run since the outage. A voter that had recovered by the normal rule counted as such proof, even in the same outage.

**Fix.** Every recovery records the incarnations that replied, so a peer can tell that it was already restarted then. The model checks the wider rule.
Terms are skipped once for each outage, whichever way the other voters recovered.

**Test.** `ResumptionTest.AllNodesRestartWithOneLinkBetweenSitesDown`, `FourGoodDisksDoNotWaitForAnEmptyOne`.

**The model.** A second reader (a model) found that this change had removed an interleaving from it: a peer replies, then recovers, and the node trusts the disks on that stale reply. With it restored, Spin reports one kind of trace.
Two of three voters restart, one of them on an undetectable copy. The other reaches only that one, and trusts its reply just after it has recovered from the third. So it ends its recovery without a commit that both others hold.
That is the documented exception, a rollback during a quorum's outage, which the model ended as soon as the bad disk had recovered. The model then excused the trace if the trusted reply came from a bad disk.
Another reader (a model) objected that the documents count a disk as bad only until its node has recovered. So the trace was [a bug](stale-reply-of-old-disk.md).
