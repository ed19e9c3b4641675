# An earlier log was refused at a `set_config` with parentheses

- Found by: an independent tester of the fixes to client sessions (a model).
- Symptom: 2843095 logged a batch that failed with 42883 at `set_config('quorate.request_id', ('r1'), true)`. After a crash, the upgrade refused that log.
- Cause: The parser now accepts the parentheses, so the replay gave another error.
- Fix: In an earlier release's entry, a session function gives 42883.
- Test: `test_batch_that_failed_at_a_session_function_is_replayed`.
