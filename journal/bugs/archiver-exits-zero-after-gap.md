# The archiver exited with 0 after it had skipped acknowledged writes

**Found by** a second independent tester of the operator's tools (a model).

**Symptom.** After a pause longer than `log_retention`, it logged a gap, and `SIGTERM` then gave the exit code 0.

**Cause.** It did not remember the gap.

**Fix.** A run that has skipped batches exits with 1.

**Test.** `test_archiver_continues_after_the_log_was_trimmed` in tests/backup/test_archive.py.
