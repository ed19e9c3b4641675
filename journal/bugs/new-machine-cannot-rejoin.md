# A new machine with an outdated cluster file could not rejoin

**Found by** the developers (models), as the cost of [refusing an earlier cluster](old-cluster-captures-node.md).

**Symptom.** A cluster grew from one voter, whose machine was then replaced. With its first cluster file, it waited although the master contacted it. Restarted while the others were down, it formed a second cluster.

**Cause.** An empty node adopted a cluster ID only from its marker or a listed node, and it had neither. A master's contact was not stored.

**Fix.** A node without a marker or a listed peer adopts the ID of a master that has it as a member, if no other cluster has made contact by the end of the discovery period. The ID is durable, so it forms no cluster afterwards.

**Open: the file lists peers, but no current one.** The node receives the same messages as one that was moved to the cluster of its file, while an earlier cluster with the same secret still has it as a member.
If the listed peers are silent, they may be that cluster behind a partition. If they are empty, they may be about to form it. Joining the master would serve another cluster's data, which `test_old_cluster_neither_stops_nor_captures_a_node_that_changed_clusters` forbids.
So the node waits, and asks for the current file.

**Test.** `IdentityTest.EmptyNodeWithTheFirstClusterFileFormsNoSecondCluster`, `EmptyNodeThatAMasterHasContactedFormsNoClusterAfterARestart`, `EmptyNodeThatTwoClustersContactJoinsNeither`.
`test_new_machine_with_an_outdated_cluster_file_rejoins` runs it once on real processes, and freezes the node's clock until a peer has made contact. Expected to fail: `test_new_machine_that_lists_only_former_peers_rejoins`.
