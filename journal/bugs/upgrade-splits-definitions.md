# Replicas had different definitions after an upgrade from 2843095

- Found by: an independent tester of the upgrade (a model).
- Symptom: A view was in three nodes' checkpoints and only in the others' logs when all crashed. After the upgrade, `verify` failed and every schema change got XX000. An earlier backup with an archive that continued past the upgrade was refused at the first new schema change.
- Cause: A replayed definition gets the new translation (schema-change-in-earlier-log.md), while one in a checkpoint keeps its text. Each node executed the log from its own checkpoint, and the digest of a schema change covered the text of every definition.
- Fix: Of the nodes that hold the whole log, only those with the highest checkpoint index execute it, voters first. If they fail, the next ones try. All others receive a snapshot. The digest of a new schema change covers its translated statement and the names of all objects.
- Relatives, found by reading and then reproduced: That digest at first covered the text of changed objects, so a restore refused a new `ALTER TABLE` that rewrote a replayed view. A non-voter that started late, with the view in its checkpoint, kept its text. While a node of the cluster file is absent, a replay must now give the exact text.
- Cost: A node whose checkpoint is behind receives a snapshot, also if its log has no schema change. If a text differs, the upgrade waits for the non-voters.
- Test: `tests/upgrade/test_replayed_definitions.py`.
