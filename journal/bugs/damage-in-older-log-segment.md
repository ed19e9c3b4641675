# Damage in an older log segment had no remedy

- Found by: a third independent tester of the operator's tools (a model).
- Symptom: With one damaged byte after the checkpoint, `--salvage` wrote nothing, and a sole node exited at every start.
- Cause: Recovery read only the newest segment. The replay met the damage later, as a fatal error.
- Fix: A start, and a copy of a stopped node, first read all batches after the checkpoint. Damage ends the log there, and the later segments are kept as evidence.
- Cost: A start reads that part of the log twice.
- Test: `test_damage_in_an_older_log_segment_keeps_the_entries_before_it` in `tests/backup/test_tool_faults.py`.
