# Nodes with emptied data directories formed no cluster

**Found by** an independent tester of the consensus fixes (a model).

**Symptom.** All nodes were up with empty data directories, and waited for a disk to be mounted.

**Cause.** The [membership marker](bug-unmounted-disks.md) did not tell a wipe from a missing mount.

**Fix.** The marker records the directory's `f_fsid`. A node that starts with an existing, empty directory on that file system deletes the marker. A directory that the node has created holds its lock file, so a restart does not pass for a wipe.

**Cost.** A deleted directory still blocks a formation, because it looks exactly like one on an unmounted disk. So does a new file system. A missing bind mount within one file system passes for a wipe.

**Test.** `test_identity.py`: `test_emptied_directories_form_a_new_cluster`, `test_empty_directory_on_another_file_system_forms_no_new_cluster`.
`test_nodes_without_their_disks_form_no_new_cluster` imitated a missing mount with an empty directory on the same file system. It now leaves the directory missing, and restarts the nodes.
