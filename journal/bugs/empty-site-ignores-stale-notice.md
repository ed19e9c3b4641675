# An empty site never learned its cluster's ID

**Found by** a scripted simulation that failed after an unrelated change had shifted its random numbers. It had passed by chance.

**Symptom.** Both nodes of one of two sites were emptied, and their cluster file listed a future voter. They waited for good.

**Cause.** They could adopt the cluster's ID only from a recovery reply. An empty disk restarts its incarnations, so the peers answered with `StaleIncarnation` instead, which a node without the ID ignores.

**Fix.** A stale request without a cluster ID gets its reply too. That reply carries the later incarnation, so the node starts its recovery again.

**Test.** `RecoveryTest.WipedSiteRecoversAlthoughItsClusterFileListsAFutureVoter` now makes the incarnations stale.
