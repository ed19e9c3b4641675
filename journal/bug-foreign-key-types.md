# A foreign key between two types accepted orphans

- Found by: independent testers of writes, of queries and of the SQL layer (models).
- Symptom: A key from `TIMESTAMP` to `TIMESTAMPTZ` compared in UTC, and one from `NUMERIC` to `NUMERIC(12,2)` as doubles. `ON UPDATE CASCADE` from `TEXT` stored trailing spaces in a `CHAR(n)`. `ADD COLUMN … GENERATED … REFERENCES` did not check the existing rows.
- Cause: SQLite compares and copies stored forms, without a cast. It checks no rows for an added column.
- Fix: Such a pair of types is refused when the key is created. Existing keys stay as they are. An added generated column is checked.
  The tables of an existing or imported key between `TIMESTAMP` and `TIMESTAMPTZ` cannot be written outside UTC (`ExistingKeyIsWrittenOnlyInUtc`). Accepting new keys on those terms was tried and dropped: the error is more useful at the definition than at a later write. PostgreSQL's comparison in the session's zone would need a cast inside SQLite's key check.
- Cost: A `NUMERIC` of more than 15 digits, or of no precision, can refer only to another such column. In the other direction, deleting a parent that equals a referenced one to 17 digits gives a needless 23503.
- Test: `tests/drivers/agreement/foreign_keys.sql` and `tests/cluster/test_added_foreign_key.py`.
