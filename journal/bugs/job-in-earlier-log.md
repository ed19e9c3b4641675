# A log of 2843095 was refused if a job had queued a job

- Found by: an independent tester of the upgrade (a model).
- Symptom: The upgrade refused a log in which a job called `enqueue` with a `NUMERIC` argument.
- Cause: Only commands were marked as coming from an earlier release, so a job wrote today's records.
- Fix: The conversion of an earlier payload turns `RunJob` into `RunEarlierJob`, which sets the same flag. No existing encoding changes.
- Test: `tests/upgrade/test_previous_log.py`.
