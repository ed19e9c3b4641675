# A chain of backups kept a wrong page, and an inconsistent backup succeeded

- Found by: a review of the known issues (a model).
- Symptom: A page that was wrong under a valid checksum stayed in every later incremental backup, also after the node had corrected it. A backup that failed `quick_check` exited with 0.
- Cause: A delta lists what the log has written, and a correction is no such write.
- Fix: A node stores the index at which it has last diverged, corrected pages or seen a difference. If any node's is at or after the base, the backup is full. Listing the corrections in the summaries was rejected, since the next backup may come from another node. An inconsistent backup is kept, and exits with 1. Leaked pages still only warn, since they lose nothing and no command frees them.
- Cost: One full backup after each such incident.
- What remains: The chain stays if no node that knows of the incident answers during the next backup. `quick_check` is still skipped for incremental and very large backups.
- Test: `tests/backup/test_wrong_pages.py`.
