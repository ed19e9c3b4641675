# A foreign key between two types accepted orphans

- Found by: independent testers of writes, of queries and of the SQL layer (models).
- Symptom: A key from `TIMESTAMP` to `TIMESTAMPTZ` compared in UTC, and one from `NUMERIC` to `NUMERIC(12,2)` as doubles. `ON UPDATE CASCADE` from `TEXT` stored trailing spaces in a `CHAR(n)`. `ADD COLUMN … GENERATED … REFERENCES` did not check the existing rows.
- Cause: SQLite compares and copies stored forms, without a cast. It checks no rows for an added column.
- Fix: Such a pair of types is refused when the key is created. Existing keys stay as they are. An added generated column is checked.
  The tables of an existing or imported key between `TIMESTAMP` and `TIMESTAMPTZ` cannot be written outside UTC (`ExistingKeyIsWrittenOnlyInUtc`). Accepting new keys on those terms was tried and dropped: the error is more useful at the definition than at a later write. PostgreSQL's comparison in the session's zone would need a cast inside SQLite's key check.
- Second fix: The differential tester found a false 23503 from `TEXT` to `CHAR` and from `BIGINT` to `FLOAT`, and a tester one from 0.00001 to a `NUMERIC`. `foreign-key-cast.patch` now puts a cast inside SQLite's key check, with a range that keeps the child's index. That also allows keys from `TIMESTAMP` to `TIMESTAMPTZ` again, in any zone.
  A row that was written in another zone can lack its parent, and its change would cancel a real violation in SQLite's counter. So a statement that can change such rows first scans the referring table, and gives 0A000 if it finds one.
- Third fix: An independent tester of the fixes (a model) found that a generated key column escaped that scan, that rows from two zones could not be deleted, and that the range hid an index's later columns. All three are corrected.
- Fourth fix: The differential tester found that a cascade from a `NUMERIC(22,6)` rounded a `BIGINT` above 2⁵³, which then had no parent or another one. The cascade now casts it exactly.
- Cost: That scan. With rows from two zones, it still refuses every update of the key, and a deletion that could violate another key. A `NUMERIC` of more than 15 digits, or of no precision, can refer only to another such column.
- Test: `tests/drivers/agreement/foreign_keys.sql` and `tests/cluster/test_added_foreign_key.py`.
