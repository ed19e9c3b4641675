# An empty node that joined an upgraded cluster reported a divergence

- Found by: two independent testers of the operator's tools (models).
- Symptom: It logged "has other effects here than on its master" and "this node's data has diverged", for which the manual says to suspect its memory. It recovered by a snapshot.
- Cause: The log that it receives begins with an earlier release's commands, which it refuses as it refuses a command with other effects.
- Fix: Both messages now name the earlier release. Rejected: trimming the log at the upgrade, since the archiver and other upgrading nodes still read it.
- Test: `test_cluster_stopped_at_different_indexes_opens_whole`.
