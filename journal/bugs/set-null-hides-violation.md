# A `SET NULL` action hid a violation of another foreign key

- Found by: an independent tester of the SQL layer (a model), by random writes.
- Symptom: A `REPLACE` or an upsert of two rows committed an orphan.
- Cause: SQLite omits a row's check after it has compiled the key's `SET NULL` action. Quorate checked those keys again afterwards, but a later row of the statement could repair the uncounted violation, which cancelled another key's in the counter.
- Fix: `set-null-skips-check.patch` always checks, and the second check is gone.
- Cost: A test for NULL in each `SET NULL` action.
- Test: The upsert of two rows in `tests/drivers/agreement/foreign_keys.sql`.
