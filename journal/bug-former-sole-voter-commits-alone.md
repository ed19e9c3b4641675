# A copy of a former sole voter's directory committed alone

**Found by** an independent tester of replication (a model). The first fix covered only a node that reaches a peer, or whose cluster file lists one.

**Symptom.** A cluster grew from one voter. That node started on a copy of its directory from before the growth while the others were unreachable, and acknowledged writes.

**Cause.** The directory was the only record of the membership.

**Fix.** The [membership marker](bug-unmounted-disks.md), which is outside the directory, records the index at which the node last saw a voter added to a single site. A log of the same cluster that ends before it has lost commits, so the node waits for its peers.

**Cost.** To return a whole cluster to copies from before such an addition, the operator also deletes the markers. The warning says so.

**What cannot be fixed.** Take a machine that has no marker or an equally old one, has the first cluster file, and receives no message. Its inputs are exactly those of a sole voter whose cluster never grew, and which must serve after a restart.
With an empty directory they are those of a first start, which must form a cluster. No program can act differently on equal inputs. Only a witness outside the machine could tell, and the interface has none.

**Test.** `test_copy_of_a_former_sole_voter_waits_for_the_other_voters`. Expected to fail: `test_new_machine_with_an_outdated_cluster_file_does_not_commit_alone`.
