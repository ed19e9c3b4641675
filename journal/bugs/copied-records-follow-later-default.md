# `INSERT … SELECT *` copied raw records

- Found by: an independent tester of applications, and one of writes (models).
- Symptom: A table with rows got `currency NOT NULL DEFAULT 'USD'`, and was copied to an archive. `SET DEFAULT 'EUR'` there turned the copied USD into EUR.
  The copy also skipped a valid `CHECK` if the source had the same one as `NOT VALID`.
- Cause: SQLite's transfer optimization copies records without decoding them if both definitions look alike. A record that is older than a column lacks its field, and reads the default.
  Only a column that was itself added keeps its first default for such records, and the archive's was not.
- Fix: SQLite is built with `SQLITE_OMIT_XFER_OPT`.
- Other shortcuts that trust the schema were read: the planner never uses a `CHECK` or a foreign key; `NOT NULL` cannot be `NOT VALID`; the index of a deferrable key is not marked unique;
  and the deletion of all rows at once is off while the pre-update hook is set. The count of foreign key violations did trust old rows: see [old-orphan-hides-violation](old-orphan-hides-violation.md).
- Cost: Such a copy now decodes and checks each row, like any other `INSERT … SELECT`.
- Test: `tests/drivers/agreement/copied_rows.sql`.
