# The advice for changed peer addresses was missing, or could not be followed

**Found by** an independent tester of the consensus fixes (a model).

**Symptom.** After all addresses had changed, each node advised its removal, which needs a master. An empty node whose file had its peers' earlier addresses said only that it waits for them.

**Cause.** A member is identified by its name and address. The hint about an outdated file required that no listed node be silent.

**Fix.** Both wait reasons name a remedy, and operations.md has a procedure through a backup. The wait of an upgrade mentions addresses.

**Cost.** Neither cluster resumes without the operator. To the empty node, its peers look exactly like an earlier cluster that still lists it, which it must not join.

**Test.** `test_all_peer_addresses_change_through_a_backup`, `test_old_cluster_neither_stops_nor_captures_a_node_that_changed_clusters`.

## A new disk rejoins

**Fix.** The membership marker records the cluster's ID and the cluster files that it has had. An empty node with such a file takes that ID from any sender, unless a listed node has another. It then learns its peers from their replies.

**What cannot be fixed.** A new machine has no marker. Its listed peers are silent, and unlisted nodes claim it. That is also what it sees when an [earlier cluster](old-cluster-captures-node.md) claims it while its real peers are paused, and joining then loses writes. So it waits for the current cluster file.

**Test.** `test_empty_node_with_an_outdated_cluster_file_rejoins`. Expected to fail: `test_new_machine_that_lists_only_former_peers_rejoins`.

## An empty voter waited for a node that was running

An independent tester of the operator's tools (a model) emptied a sole voter's directory. The node said that it waited for its non-voter, which was up, but whose cluster ID it could not adopt.
The wait reason now names the nodes that have data, and the procedure. `IdentityTest.EmptyVoterNamesTheOnlyNodeWithData` checks it.
