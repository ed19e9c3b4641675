# Renamed data directories passed for deleted ones

- Found by: a review of the known issues (a model).
- Symptom: With the member file on another mount, as the package has it, nodes whose directories were renamed formed an empty cluster.
- Cause: The [link count](wiped-cluster-never-forms.md) of the member file was taken as proof of a deletion, although no hard link crosses mounts.
- Fix: A node deletes its member file only if that is on the data's mount.
- Cost: With the file on another mount, starting over takes deleting it. Refusing after every deletion was rejected: empty nodes must form a cluster, and data that is gone cannot be lost again.
- What remains: With the member file on the data's mount, a move to another file system is a copy and a deletion, and counts as a wipe.
- Test: `test_directory_that_is_renamed_on_another_mount_than_its_marker_forms_no_new_cluster` in `tests/cluster/test_member_marker.py`.
