# A retry of `RETURNING *` got 40003 for ever after `ADD COLUMN`

- Found by: an independent tester of clients and connectors (a model).
- Symptom: asyncpg's retries were each told to retry.
- Cause: The recorded result had fewer columns than the statement's description.
- Fix: The added columns are NULL. Any other change of the columns gives 22023, which says that the request has committed.
- Cost: None.
- Test: `test_retry_gets_its_first_row_after_a_column_was_added` in `tests/cluster/test_extended_protocol.py`.
