# An archive was refused if 2843095 had run without a write

- Found by: an independent tester of the upgrade (a model).
- Symptom: A backup of 279b3df and this release's archive failed with "has other effects on this copy".
- Cause: A restore recognizes 2843095 only by its commands. Without any, it converted a `NUMERIC` column that the cluster, which had passed through 2843095, did not.
- Fix: If a command is refused after the migration of such a backup, the restore starts over and migrates as 2843095 did first. The digests check both attempts.
- Cost: Such a restore, or one that fails for another difference, copies and replays twice. If no archived command shows the difference, the restored column keeps every digit although the cluster's did not.
- Test: `test_archive_follows_a_backup_across_an_idle_release` in `tests/upgrade/test_earlier_columns.py`.
