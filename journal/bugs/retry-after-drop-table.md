# A described retry failed after DROP TABLE

- Found by: the developer of the fix in `retry-after-drop-procedure.md` (a model).
- Symptom: With asyncpg, the retry of a committed write got 42P01 or 42703 after its table, view or column was dropped or renamed. So did a `CALL` whose last statement needed one, and a `COPY` with any driver.
- Cause: The driver needs the types before it sends the request ID, and they were gone.
- Fix: Each such schema change stores the names and types of the former columns. A statement with a request ID that does not compile is translated again while those changes are undone, latest first.
  A new ID gets its error from the execution. If a later schema gives such a prepared statement other parameter types, it gets 0A000, and the driver prepares it again.
- Failed attempt: An internal table appeared in `sqlite_schema` after every `DROP TABLE`, which the determinism test noticed, and its write replaced `changes()`. The history is now in the record store.
- Limit: Changes that an earlier release made have no history.
- Cost: One record for each such name, and nothing for other commands.
- Test: `test_described_retry_outlasts_its_table`, `test_retry_of_copy_outlasts_its_table` and `test_former_types_do_not_convert_a_new_request` in `tests/cluster/test_extended_protocol.py`.
- Second fix: A tester of this fix (a model) found that an `INSERT` without a column list was described as text after `DROP COLUMN`, because only SQLite counted its values.
  The translator now does so for a former schema, and ignores `ON CONSTRAINT` there (`test_described_retry_outlasts_a_column_or_key`).
- Still open: Another such tester replaced a column, so that the retry compiled with other types, and asyncpg refused its values. A Describe precedes the Bind, so if the ID is a parameter, nothing tells a retry from a new request, which needs the current types.
  No description serves both: asyncpg accepts only a `bool` for `boolean`, and only a `str` for `text`. It raises its error before the Bind, so the server never sees that ID, and nothing takes effect twice.
  Only a literal ID could be fixed, with the parameter types and a hash of the text in each such record, and a record lookup in each such Parse. That was not built: the usual form would stay open.
  An application that changes its values with the schema gets 22023, which says that the request has committed. A cast, as in `$1::boolean`, keeps a parameter's type.
  Test, expected to fail: `test_retry_is_described_with_the_types_of_a_replaced_column` in `tests/known_bugs`.
