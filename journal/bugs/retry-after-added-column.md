# A retry of `RETURNING *` got 40003 for ever after `ADD COLUMN`

- Found by: an independent tester of clients and connectors (a model).
- Symptom: asyncpg's retries were each told to retry.
- Cause: The recorded result had fewer columns than the statement's description.
- Fix: The added columns are NULL. Any other change of the columns gives 22023, which says that the request has committed.
- Cost: None.
- Test: `test_retry_gets_its_first_row_after_a_column_was_added` in `tests/cluster/test_extended_protocol.py`.
- Second fix: Another tester of drivers (a model) found that a command which had just committed got that 22023 too, which says that it had no effect: a first attempt that raced with `ADD COLUMN`, or a batch of a retry and a new request.
  Now only a command that wrote no record gets it, and the others get 40003. Only a recorded result is padded with NULL (`test_command_that_commits_is_not_refused_as_a_retry` and `test_first_attempt_that_races_with_a_migration_gets_a_truthful_error`).
