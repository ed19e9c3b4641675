# A cursor saw writes made after it was opened

- Found by: an independent tester of drivers and sessions (a model).
- Symptom: asyncpg's `cursor`, then `DELETE`, then `fetch` returned no rows. A cursor also outlasted the `ROLLBACK TO` of its savepoint.
- Cause: A portal's query ran at its first Execute, and asyncpg sends only a Bind.
- Fix: The queries of bound, named portals run before the next write or savepoint. `ROLLBACK TO` removes the newer portals.
- Cost: An error of such a query comes with that write.
- Test: `test_cursor_has_the_rows_as_of_its_opening` in `tests/cluster/test_extended_protocol.py`.
