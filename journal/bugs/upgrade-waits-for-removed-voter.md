# An upgrade after a crash waited for a removed voter

- Found by: an independent tester of the operator's tools (a model).
- Symptom: A voter was removed after the last checkpoint. The five others never served under the new release.
- Cause: They waited for every voter of the checkpoint, although this one was in no cluster file.
- Fix: A voter that neither the most recent log nor the cluster file has counts as one on an empty directory.
- Test: `test_upgrade_does_not_wait_for_a_voter_that_the_log_has_removed` in `tests/upgrade/test_faults.py`.
