# An incremental backup named another base than the one that it continued

- Found by: an independent tester of the operator's tools (a model).
- Symptom: `--base` was a symbolic link that changed during the copy. The backup was reported as verified, but no restore of it or of its successors worked.
- Cause: The base's manifest was read once for the delta, and again for the reference.
- Fix: It is read once, and the link is resolved then.
- Test: `test_incremental_backup_restores_after_the_link_to_its_base_has_changed`.
