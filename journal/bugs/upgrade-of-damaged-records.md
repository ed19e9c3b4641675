# A node never finishes its upgrade if every node has damaged records

- Found by: an independent tester of the upgrade's fixes (a model).
- Symptom: Of three voters with different damaged blocks, two served. The one whose store could not open kept asking them for a snapshot.
- Cause: A source refuses to send a damaged record file. Without an upgrade, that node starts empty and executes the log from its beginning, if that is still there. A running node executes no log of an earlier release.
- Fix: The node that would combine the pages first executes its log on an empty state, with exact digests. The others receive its intact snapshot.
- Test: `tests/upgrade/test_upgrade_of_damaged_records.py`.

## Without that log

- Symptom: The log may be trimmed, begin before an earlier upgrade, or hold a command with another result. The node then still never served. With a trimmed log, that needed no upgrade.
- Fix: As a last resort the node takes a peer's records with their damaged block, as it does with pages, and keeps its own state in `damaged/`. In an upgrade it does so once it has failed to use its own records, and otherwise once every source has refused.
- Cost: The request IDs and jobs in that block give an error on that node too. Record files are not merged.
- Test: `test_every_node_serves_although_no_log_can_rebuild_it`.
