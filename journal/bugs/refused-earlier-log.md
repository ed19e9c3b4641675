# A crashed log of 2843095 is refused if a command's result is now corrected

- Found by: the developers of those corrections (models), by reading.
- Symptom: Three nodes were killed after `'a'::char(3)::bytea`, which now keeps its padding. Under this release, each exits with 1 and names the remedy.
- Cause: The log holds statements and digests, not rows. Only the earlier release computes the values that its clients saw, and any other result would change acknowledged data.
- Result: No write is lost, so the code is unchanged. The earlier release opens the refused directories. After its clean stop they upgrade, and its backup restores.
- Cost: Keep the earlier binary until the upgrade has ended.
- Test: `tests/upgrade/test_refused_log.py`. Only 279b3df had such a test.
