# setval replaced changes()

- Found by: an independent tester of the latest fixes (a model).
- Symptom: After an `INSERT` of three rows and a `setval`, `changes()` was 1. A block that read it got 40001 on every attempt.
- Cause: `setval` writes a row on the user's connection, and the replay at `COMMIT` skips that write.
- Fix: `changes()` gives 55000 there, as after `DROP`. `ROLLBACK TO` resets the counters alike in a block and in its replay.
- Cost: That rare form is refused.
- Test: `test_setval_does_not_replace_the_change_count` and `test_commit_repeats_the_reset_of_counters_after_setval` in `tests/cluster/test_sequences.py`.
