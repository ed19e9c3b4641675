# A trigger kept assumptions about a table that had changed

- Found by: an independent tester of the SQL layer (a model).
- Symptom: After `ADD COLUMN`, a trigger's `INSERT … SELECT *` stored `true` as `1` in a `TEXT`, or failed at each firing; a `*` in a subquery captured a later column's name. After a table was created again without `NOT NULL`, a trigger sorted NULLs first.
- Cause: Casts and the order of NULLs are fixed at creation, whereas SQLite expands `*` at each use.
- Fix: A `*` that other columns follow is spelled out. `ADD COLUMN` translates the stored trigger again, and gives 2BP01 if a cast or a column would now be missing. A dropped table's `NOT NULL` is recorded for triggers that sort. Spelling out every `*` was rejected: an archiving trigger would silently omit new columns.
- Second fix: Independent testers of the fixes (models) found the same through a table or view that is created again, an earlier release's `INSERT … VALUES` without columns, and a spelled-out `*` under `DISTINCT`. All now give 2BP01. They also found false refusals: of an `INSERT … SELECT *` without `WHERE`, for a multiplication, and for a view's alias.
- Cost: Such a trigger must be dropped before the change. The check of `NOT NULL` covers every column that a trigger with an `ORDER BY` mentions. A trigger of an earlier release keeps its `*`, which can still capture a name.
- Test: `StarInATriggerTakesOnlyColumnsThatNeedNoConversion` in `src/sql/schema/dependents_test.cc`, and the other tests of stars and sort keys there.
