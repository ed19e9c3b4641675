# Two writes used SQLite's own random generator

- Found by: an independent tester of writes (a model).
- Symptom: An upsert stored `excluded.id` after the largest rowid, or a write copied the column names of a view with seven equal ones. A single node acknowledged both. After a crash of all nodes, none could reproduce the committed entry, and none served.
- Cause: SQLite draws such a rowid, and the suffix of a repeated name, at random. The row observer sees only rowids that are stored.
- Fix: `no-random-rowid.patch` makes the assignment fail with 22003. `no-random-column-name.patch` counts the suffixes, which takes time quadratic in the number of equal names.
- Cost: not measured. An earlier release's log entry that met this bug may not replay.
- Test: `UpsertCannotObserveRandomRowid` and `DuplicateColumnNamesAreNotRandom` in `src/sql/connection_history_test.cc`.
