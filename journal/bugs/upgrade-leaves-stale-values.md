# The upgrade from 2843095 left indexes and generated columns behind the dialect

- Found by: a third independent tester of the operator's tools (a model).
- Symptom: A stored `strftime` of a time with the offset `+00` stayed NULL. A unique index with newly equal keys kept all its old entries, so a query missed a row. An upsert on an index that compares an integer with a double gave 42P10.
- Cause: That upgrade only ran `REINDEX`, and warned if it failed. SQLite matches an index by its spelling, which now has a cast.
- Fix: It recomputes generated columns and exempts equal keys, as the upgrade from 279b3df does. An index is translated again from a restored source, and only the new casts are copied into its text. Requiring the rest to be equal had missed predicates with a `NUMERIC`.
- Cost: Each table with a generated column is scanned. An upsert [cannot name](upsert-with-exempt-rows.md) an index with exempt rows. A change of libraries still only rebuilds indexes, because nodes make it at different log positions.
- Test: `tests/upgrade/test_previous_definitions.py`.
