# A copy of a former sole voter's directory committed alone

**Found by** an independent tester of replication (a model). The first fix covered only a node that reaches a peer, or whose cluster file lists one.

**Symptom.** A cluster grew from one voter. That node started on a copy of its directory from before the growth while the others were unreachable, and acknowledged writes.

**Cause.** The directory was the only record of the membership.

**Fix.** The [membership marker](unmounted-disks.md), which is outside the directory, records the index at which the node last saw a voter added to a single site. A log of the same cluster that ends before it has lost commits, so the node waits for its peers.

**Cost.** To return a whole cluster to copies from before such an addition, the operator also deletes the markers. The warning says so.

**Test.** `test_copy_of_a_former_sole_voter_waits_for_the_other_voters`.

## A copy on a new machine, or at another path

**Found by** a developer (a model), who checked the argument that no further fix exists. It equated such a start with a restart, but the node can see that the directory is a copy, and that its marker is missing.

**Fix.** The check reads every marker of the node and cluster, whatever path it was written for. The file `member` in the directory shows that it has had a marker, now also across mounts.
A detectable copy that has this file, a single-site membership and no marker has lost commits, so it waits.

**Cost.** Whoever moves a single-site cluster to new machines copies the markers too, or deletes `member`.

**Test.** `test_copy_of_a_former_sole_voter_waits_at_another_location`, `test_sole_voter_moves_to_a_new_machine`.

An independent tester of this fix (a model) found two faults:

- A marker that a new machine wrote after the growth recorded none, and so admitted the old copy. A new marker now counts every other voter as just added. `test_marker_of_a_new_machine_detects_a_copy_of_a_former_sole_voter` shows it.
- Copies without markers reported lost data, and advised a restore. They now name the cause and the remedy. They still wait if all their voters answer, since a whole site of old copies answers too.

Another tester (a model) found that the first of these fixes stopped a single site that had never grown. Once two machines had been replaced, earlier copies of all directories waited, and reported lost data.
A marker now admits a copy whose log names the same peers as the marker, since recovery asks those anyway. `test_copies_of_a_single_site_start_after_two_machines_were_replaced` shows it.

## What cannot be fixed

A node's inputs are its cluster file, its directory, its marker directory and its messages. Take one that has the first cluster file and receives no message.
In each row, a run in which the cluster never grew gives it the same inputs, and requires it to serve. No program can act differently on equal inputs.

| directory | marker | the run with the same inputs | why it must serve there |
| --- | --- | --- | --- |
| empty | none | a first start | A cluster forms when every listed node is up and empty. |
| a disk image | equally old | a restart | A sole voter resumes after a crash. |
| a disk image | none | a restart in a new container, with the same data volume | Only `--data-dir` has to persist. |
| a copy | equally old | a move to another machine | It is the documented procedure. Any further confirmation would be the operator's claim, and no evidence. |
| a copy without `member` | none | a move of an earlier release's directory, or of one whose marker directory is read-only | Those start without a further step, by their documents. |

A longer wait for messages only needs a longer partition. Only a witness outside the machine could tell, and the interface has none. With a current cluster file, an empty directory and a copy both wait.

**Test.** Expected to fail: `test_new_machine_with_an_outdated_cluster_file_does_not_commit_alone`.
