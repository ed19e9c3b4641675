# A whole batch with a schema change got 40001, and its retry 42P01

- Found by: an independent tester of recorded histories (a model).
- Symptom: Statements after DDL before one Sync failed under contention. The retry of a committed migration said that a table was missing.
- Cause: Each Parse after DDL was described at once, which ran the earlier statements locally and turned the batch into an interactive one.
- Fix: Such a Parse stays undescribed until the client asks for its types, or binds a value that needs them. Its errors then come with the Execute.
- Cost: None.
- Test: `test_retry_of_a_migration_gets_its_first_results` and `test_batch_with_a_schema_change_runs_only_on_the_master` in `tests/cluster/test_extended_protocol.py`.
