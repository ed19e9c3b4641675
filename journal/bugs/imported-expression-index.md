# No statement found an imported index with a cast or a JSON operator

- Found by: an independent tester of the operator's tools (a model).
- Symptom: Queries scanned the table, and an upsert got 42P10. So did one on `coalesce(timestamp, date)` or `mod` after the upgrade from 279b3df.
- Cause: SQLite matches an index by its expression. The import kept SQLite's meaning, and the upgrade made implicit casts explicit.
- Fix: The import creates such an index again as a client would, unless a row or a trigger's upsert needs SQLite's meaning. The upgrade leaves those casts implicit.
- Failed attempt: That broke a view with `INDEXED BY` of a partial index, as a tester of the fix showed. Such an index now stays too.
- Cost: The index is built twice, and imported views, which keep SQLite's meaning, no longer use it. [`round(x)`](earlier-definitions.md#still-open) is still open.
- Test: `test_statements_find_an_expression_index` in `tests/backup/test_imported_keys.py`; `test_upsert_finds_an_index_with_implicit_casts` in `tests/upgrade/test_earlier_columns.py`.
