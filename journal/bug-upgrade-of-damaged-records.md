# A node never finishes its upgrade if every node has damaged records

- Status: Open.
- Found by: an independent tester of the upgrade's fixes (a model).
- Symptom: Of three voters with different damaged blocks, two served. The one whose store could not open kept asking them for a snapshot.
- Cause: A source refuses to send a damaged record file. Without an upgrade, that node starts empty and executes the log from its beginning, if that is still there. A running node executes no log of an earlier release.
- Why it is open: No fix was attempted. It needs a merge of record files, which a running cluster lacks too.
- Test: `tests/known_bugs/test_upgrade_of_damaged_records.py`, an expected failure.
