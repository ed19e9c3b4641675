# Writes resumed without acknowledged rows after two sites lost their disks

**Found by** an independent tester of replication (a model).

**Symptom.** A node was stopped while it caught up on a new disk, and the other disks with a row were lost. The cluster resumed from an older log instead of waiting.

**Cause.** Recovery took any suspect disk with a non-empty log for a copy. Nothing recorded that the disk had begun empty.

**Fix.** `DurableState::is_log_partial` records it until the node has recovered, and recovery replies carry it. The consensus state has version 3.

**Test.** `IdentityTest.PartialLogIsNoCopyAfterTwoSitesAreLost`.
