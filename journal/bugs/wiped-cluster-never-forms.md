# Nodes with emptied data directories formed no cluster

**Found by** an independent tester of the consensus fixes (a model).

**Symptom.** All nodes were up with empty data directories, and waited for a disk to be mounted.

**Cause.** The [membership marker](unmounted-disks.md) did not tell a wipe from a missing mount.

**Fix.** The marker records the directory's `f_fsid`. A node that starts with an existing, empty directory on that file system deletes the marker. A directory that the node has created holds its lock file, so a restart does not pass for a wipe.

**Cost.** A deleted directory still blocks a formation, because it looks exactly like one on an unmounted disk. So does a new file system. A missing bind mount within one file system passes for a wipe.

**Test.** `test_identity.py`: `test_emptied_directories_form_a_new_cluster`, `test_empty_directory_on_another_file_system_forms_no_new_cluster`.
`test_nodes_without_their_disks_form_no_new_cluster` imitated a missing mount with an empty directory on the same file system. It now leaves the directory missing, and restarts the nodes.

## Deleted directories, and bind mounts

**Found by** the developers (models), who had listed both costs above as known issues. The first broke the rule that empty nodes form a cluster, and the second could lose writes.

**Fix.** The marker records the mount: its `f_fsid`, and its source directory and mount point from `/proc/self/mountinfo`. A missing directory has the mount of its nearest existing ancestor.
An empty or missing directory on the recorded mount was wiped, with two exceptions:

- It was renamed. The directory holds a hard link to an empty file beside the marker, so the link count shows that the data still exists.
  At first the marker itself was linked. An independent tester of this fix (a model) copied an old directory over the data, which rolled the marker back too. `test_copy_of_a_former_sole_voter_waits_for_the_other_voters` covers that.
- The cluster file is one that this cluster has had, and lacks a current voter. A formation would not ask that voter. A file that the cluster never had, as with new ports, is a first start.

| rejected | because |
| --- | --- |
| the directory's inode number | A deletion and a missing mount both change it. |
| the mount point alone | The systemd unit bind-mounts the directory on itself, whatever is beneath it. |
| `open_by_handle_at`, to see whether the old directory exists | It needs a capability. |

**Cost.** A hard link cannot cross mounts. With the marker on another mount, a directory that was renamed on every host counts as deleted. Deleting every directory by mistake gives a new cluster, as the interface requires.

**Test.** `test_member_marker.py`: `test_deleted_directories_form_a_new_cluster`, `test_missing_bind_mount_forms_no_new_cluster`.
`test_new_cluster_forms_once_the_marker_is_deleted` expected a deletion to block the formation. It now renames the directory.
