# An error undid setval

- Found by: the developer of `setval`; the range by an independent tester of writes (a model).
- Symptom: After `SELECT setval(s, 5000); SELECT 1 / 0`, `nextval` gave 1, and 5001 in PostgreSQL. `setval` accepted 40000 for a `SMALLSERIAL`.
- Cause: A sequence's state is a row, which was rolled back with the command. A block committed it only after a successful statement.
- Fix: After the rollback, a failed command or job stores the states of the sequences that still exist, in the same log entry. A block commits the calls of a failed statement too.
  A refused retry (22023) keeps nothing, and neither does a command that the master stops, as if it had stopped before the call. Entries of 2843095 replay as before.
- Cost: Such a failed command is a schema change.
- Test: `test_setval_outlasts_*`, `test_refused_retry_does_not_repeat_setval` and `test_sequence_has_the_range_of_its_column` in `tests/cluster/test_sequences.py`.
