# ORDER BY an added column lost rows of a WITHOUT ROWID table

- **Found by:** an independent tester of limits and guards (a model), from regression tests that SQLite added later.
- **Symptom:** The query gave no row, or XX001.
- **Cause:** The scan in two passes for the NULL order seeks by the sorted column, which was outside the key and not stored in the row.
- **Fix:** `null-order-beyond-key.patch` sorts in that case. Secondary indexes keep their order by the primary key's columns.
- **Test:** `tests/drivers/test_sqlite_defects.py`, which fails on 2843095.
