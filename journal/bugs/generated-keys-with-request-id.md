# pgJDBC's generated keys could not have a request ID

- Found by: an independent tester of the drivers (a model).
- Symptom: `INSERT … WITH (request_id = ?)` gave 42601 when the application asked for generated keys.
- Cause: The driver appends `RETURNING`, and the options clause was recognized only at the end of a statement.
- Fix: The clause may also precede `RETURNING`. It stays out of the text that a retry compares. In an earlier release's log the form fails as it did.
- Relative: With `preferQueryMode=simple` the driver writes each value in parentheses, which a second tester (a model) saw refused. The clause now accepts them.
- Cost: One more pass over the tokens when a write without a trailing clause is parsed.
- Test: `checkGeneratedKeyWithRequestId` in `tests/drivers/JdbcChecks.java`, and `test_options_clause_may_precede_returning` in `tests/cluster/test_request_ids.py`.
- Third fix: A tester of that fix (a model) got 42883 from `set_config('quorate.request_id', ?, true)` in the same mode. The parser of operands, which the clause shares with all session functions, now reads the parentheses (`checkRequestIdInSimpleMode`).
