# One damaged page blocked the upgrade of six nodes

- Found by: a third independent tester of the operator's tools (a model).
- Symptom: After a power loss, the only node with the longest log had a damaged cold page. The others retried its snapshot for ever.
- Cause: No other node could reach that position.
- Fix: They execute the source's log on their own checkpoints, with exact digests. The source then repairs itself from them.
- Relative, found by a tester of the fix: If the damage stopped the replay of the longest log, all nodes exited. That log is now ignored while all known faults are in one site, since each commit is in two.
- Cost: That fails if the log is trimmed or a definition gets another text, so nodes now [look for damage first](upgrade-cannot-replay-source-log.md).
- Test: `test_damaged_page_of_the_master_is_repaired` and `test_followers_upgrade_if_the_master_cannot_execute_its_log` in `tests/upgrade/test_faults.py`.
