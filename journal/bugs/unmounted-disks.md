# A new cluster formed when no host had mounted its disk

**Found by** an independent tester of deployment (a model).

**Symptom.** All nodes restarted on empty directories, formed a cluster and acknowledged writes. These were missing once the disks were mounted.

**Cause.** Everything that showed a node's past was in its data directory, so this looked like a first start.

**Fix.** `MemberMarker` is a file outside that directory. A node that has one and an empty log reports lost commits, which already prevents a formation.
Its name depends on the directory's path and the secret, so another `--data-dir` or a new `quorate init` is still a first start.

**Cost.** Starting over in the same directories takes deleting the files, unless the directories are [emptied or deleted](wiped-cluster-never-forms.md). Without a writable location on another disk, and on a new machine, there is no such protection.

**Test.** `test_identity.py`: `test_nodes_without_their_disks_form_no_new_cluster`, `test_new_cluster_forms_once_the_marker_is_deleted`.
