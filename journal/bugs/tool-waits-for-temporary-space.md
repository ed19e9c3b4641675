# A restore waited for ever for temporary space, and ignored SIGTERM

- Found by: an independent tester of the operator's tools (a model).
- Symptom: `restore` and `backup --data-dir` printed "retrying" once, and never ended. Without `TMPDIR`, they used `/var/tmp`, where a node uses its data directory.
- Cause: They replay as a follower does, which retries without limit, and they checked for a signal only after a batch.
- Fix: An offline replay fails after ten such failures without progress, and checks for a signal while it waits, also for an upgrade program. Temporary files go to the output directory by default.
- Open: The upgrade programs are frozen. They still use `/var/tmp` without `TMPDIR`, and wait for space until the tool gets a signal.
- Test: `tests/backup/test_temporary_files.py`.
