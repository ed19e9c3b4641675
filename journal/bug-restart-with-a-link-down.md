# Writes never resumed after a restart with one link down

**Found by** an independent tester of replication (a model).

**Symptom.** After a restart of all nodes with sites b and c unable to reach each other, only site a recovered. The same happened while one node caught up on an empty disk and another was down.

**Cause.** A node may trust the disks only if no voter shows that the cluster has run since the outage. A voter that had recovered by the normal rule counted as such proof, even in the same outage.

**Fix.** Every recovery records the incarnations that replied, so a peer can tell that it was already restarted then. The model checks the wider rule.
Terms are skipped once for each outage, whichever way the other voters recovered.

**Test.** `ResumptionTest.AllNodesRestartWithOneLinkBetweenSitesDown`, `FourGoodDisksDoNotWaitForAnEmptyOne`.
