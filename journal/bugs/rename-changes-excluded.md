# RENAME TO changed a trigger's upsert

- **Found by:** an independent tester of limits and guards (a model), from regression tests that SQLite added later.
- **Symptom:** `quantity + excluded.quantity` stored 200 instead of 105.
- **Cause:** The rename took `excluded` for a reference to the table, and replaced it by the new name.
- **Fix:** `rename-keeps-excluded.patch`. A trigger that a rename has already changed cannot be told from an intended one, so the changelog says to
  create it again.
- **Test:** `tests/drivers/test_sqlite_defects.py`, which fails on 2843095.
