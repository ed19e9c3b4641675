# `backup --data-dir` refused the result of `restore`

- Found by: a third independent tester of the operator's tools (a model).
- Symptom: The documented remedy for an archive of another release failed with "the node has lost data or has no log".
- Cause: Any empty log counted as a lost one, but a restored directory has never had a log.
- Fix: The backup makes the same distinction as a node's start.
- Test: `test_restored_directory_is_copied_before_its_first_start` in `tests/backup/test_histories.py`.
