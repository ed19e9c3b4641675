# A required snapshot filled the disk

**Found by** an independent tester of replication (a model).

**Symptom.** With the free space that docs/sizing.md prescribes, a node that was behind the retained log, or had one damaged page, filled its disk and restarted every 2 s.

**Cause.** The transfer checked no free space, and the old state was deleted only after the whole copy.

**Fix.** The node measures the snapshot first, and ends a transfer that reaches a reserve. If it fits only in place of the state, the node deletes its state and log, and recovers as from an empty disk.
It does so only if a master exists, and the other voters that have applied its commits and report no damage are a quorum. Otherwise it keeps its data and logs the space that it needs, and a damaged node goes on voting.
A copy in place was rejected: a crash would leave neither state, and the engine cannot close its files.

**Cost.** One `statvfs` for each reply of a transfer. A cluster that has no quorum without the node, such as one of two voters, still needs the space for a second copy.

**Test.** `tests/cluster/test_snapshot_space.py`, for a damaged page. The tester's script also passed for a site that was behind. No test reaches the reserve.
