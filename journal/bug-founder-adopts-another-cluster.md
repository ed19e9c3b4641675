# A founder adopted the ID of another cluster

**Found by** a developer (a model), through one failure of `test_old_cluster_neither_stops_nor_captures_a_node_that_changed_clusters`.

**Symptom.** A node was killed 0.1 s after its cluster had formed. After its restart it took the ID of another cluster, which a listed node had joined, and its own cluster never resumed.

**Cause.** It had not stored that its first batch had committed. As a founder it took any listed node's ID, although its log had another.

**Fix.** For 6 s after its start, a founder whose log has an ID takes no other from a single follower. The other founders resume in that time.

**Cost.** After a crash during the formation, a bare majority may resume 6 s later. A founder whose own peers stay down for longer can still adopt the other ID.

**Test.** `IdentityTest.FounderPrefersTheClusterIdOfItsOwnLog`.
