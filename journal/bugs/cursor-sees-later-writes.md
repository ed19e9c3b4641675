# A cursor saw writes made after it was opened

- Found by: an independent tester of drivers and sessions (a model).
- Symptom: asyncpg's `cursor`, then `DELETE`, then `fetch` returned no rows. A cursor also outlasted the `ROLLBACK TO` of its savepoint.
- Cause: A portal's query ran at its first Execute, and asyncpg sends only a Bind.
- Fix: The queries of bound, named portals run before the next write or savepoint. `ROLLBACK TO` removes the newer portals.
- Second fix: The error of a cursor that was never fetched failed the next write, as a tester (a model) found. In a block the query now runs inside a savepoint of its own, and the portal keeps the error for its first Execute (`test_error_of_a_cursor_comes_with_its_first_fetch`).
  Its `ROLLBACK TO` then reset `last_insert_rowid()`, as another tester found. Now only one that undoes a write does (`test_error_of_a_cursor_keeps_the_last_rowid`).
- Cost: Two more statements for each such cursor. For batches, see `unused-portal-fails-batch.md`.
- Test: `test_cursor_has_the_rows_as_of_its_opening` in `tests/cluster/test_extended_protocol.py`.
