# A required snapshot filled the disk

**Found by** an independent tester of replication (a model).

**Symptom.** With the free space that docs/sizing.md prescribes, a node that was behind the retained log, or had one damaged page, filled its disk and restarted every 2 s.

**Cause.** The transfer checked no free space, and the old state was deleted only after the whole copy.

**Fix.** The node measures the snapshot first, also before it combines damaged sources. If that does not fit, it keeps its data and logs the space that it needs, and a damaged node goes on voting.
A transfer ends if less than 4 MiB is free, and is repeated only with more space. docs/sizing.md now counts the second copy.

**Failed attempt.** In d2849ea, a node without the space deleted its state and log if a quorum of other voters seemed to hold the data. An independent tester of that fix (a model) showed five faults, and it was removed before any release:

- The quorum was compared with the node's commit index, not with the end of its log. The deletion left acknowledged writes in one site, and that site's loss then lost them.
- A site that was only behind came back with empty disks, so the loss of another site stopped the cluster permanently.
- Peers report only the damage that they have read, so the node deleted the last intact copy of a page.
- After a crash, the marker `is_obsolete` made `export --data-dir` delete the last copy of the database.
- A reserve of an eighth refused a snapshot of 201 MiB with 220 MiB free.

**Open.** A node without space for a second copy needs an operator. A copy in place was rejected: a crash would leave neither state, and the engine cannot close its files.

**Cost.** One `statvfs` for each reply of a transfer. The calculated disk for 2 TB of data is 6 TB, not 3.5 TB.

**Test.** `tests/cluster/test_snapshot_space.py`, for a damaged page. No test reaches the limit of 4 MiB. Expected to fail: `test_node_is_repaired_without_space_for_a_second_copy`.
