# An update of a row that refers to itself hid a foreign key violation

- Found by: an independent tester of the SQL layer (a model).
- Symptom: `UPDATE users SET id = 1, org_id = 99` committed an orphan, or a valid update gave 23503.
- Cause: SQLite left the old row in the table while it counted the new key's children, so its one counter of violations was too low.
- Fix: `self-reference-key-update.patch` removes the old row first, as for a changed child key.
- Cost: Such an update rewrites all index entries of its row.
- Test: `tests/drivers/agreement/foreign_keys.sql`.
