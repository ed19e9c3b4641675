# A node never finishes its upgrade if every node has damaged records

- Found by: an independent tester of the upgrade's fixes (a model).
- Symptom: Of three voters with different damaged blocks, two served. The one whose store could not open kept asking them for a snapshot.
- Cause: A source refuses to send a damaged record file. Without an upgrade, that node starts empty and executes the log from its beginning, if that is still there. A running node executes no log of an earlier release.
- Fix: The node that would combine the pages first executes its log on an empty state, with exact digests. The others receive its intact snapshot.
- Test: `tests/upgrade/test_upgrade_of_damaged_records.py`.
- Still open: That log may be trimmed, begin before an earlier upgrade, or hold a command with another result. That needs a merge of record files, which a running cluster lacks too, and which was not attempted: `tests/known_bugs/test_damaged_records_without_log.py`.
