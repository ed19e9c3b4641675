# A founder adopted the ID of another cluster

**Found by** a developer (a model), through one failure of `test_old_cluster_neither_stops_nor_captures_a_node_that_changed_clusters`.

**Symptom.** A node was killed 0.1 s after its cluster had formed. After its restart it took the ID of another cluster, which a listed node had joined, and its own cluster never resumed.

**Cause.** It had not stored that its first batch had committed. As a founder it took any listed node's ID, although its log had another.

**First fix.** For 6 s after its start, a founder whose log had an ID took no other from a single follower. That left out a founder with an empty log, and one whose own peers stayed down for longer.

**Fix.** An empty directory draws 32 random bits, and its first recovery adopts those of the other founders. They become the upper half of the cluster ID. A founder refuses every ID with another upper half, without any timeout.
A hash of the cluster file was rejected: it would not tell apart two clusters that were formed in turn from one file.

**Cost.** One field in the consensus state and in the recovery reply. By reasoning, founders can disagree if the first listed node is wiped within a second of the formation. One that also misses the first batch then exits with "belongs to another cluster", and needs an empty directory.

**Test.** `IdentityTest.FounderPrefersTheClusterIdOfItsOwnLog`, `FounderThatWasKilledJoinsNoOtherCluster`.
