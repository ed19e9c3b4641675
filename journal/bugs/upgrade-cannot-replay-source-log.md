# An upgrade waited for ever for a damaged node whose log the others cannot execute

- Found by: a developer (a model), by reading the [fix for a damaged source](upgrade-waits-for-damaged-source.md). Another reproduced it.
- Symptom: Of three nodes of 2843095, the one with the latest state has a damaged page. It upgrades, and the others repeat "the snapshot is interrupted: page 3 of the source is damaged". The cluster did not serve within the test's 20 s. Without the damage, it does.
- Cause: `try_fold_source_log` is the only other way to that state. It fails with "log lacks the batch" if the source has trimmed its log, and with "has other effects" if a view gets another translation. Nothing then selects another source.
- Fix: A node verifies its pages and records before it answers its peers, so a damaged one never becomes the source. The intact nodes execute their own logs, which hold every commit while all faults are in one site. Otherwise, or if the damaged node knows of a commit that they lack, they exit with their data unchanged.
- Cost: Each node with peers reads its whole state once more. Damage that arises between that scan and the snapshot still needs the source's log.
- Test: `test_intact_nodes_upgrade_without_the_snapshot` and `test_intact_nodes_upgrade_without_the_damaged_records` in `tests/upgrade/test_damaged_nodes.py`.
