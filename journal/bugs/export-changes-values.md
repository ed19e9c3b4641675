# `export` changed stored values and exited with 0

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A generated `lower(email)` became `Émile@x`, a view with `LIKE` had other rows, `'Infinity'` became 0, and a view's `NUMERIC` was rounded
to a double.

**Cause.** Functions that a node replaces counted as plain SQLite, so the file computed them again. NUMERIC affinity converts text to a double.

**Fix.** `lower`, `upper`, `LIKE`, `substr` without positive constant bounds, and an infinite constant need a node. A view's decimals stay text unless
all have at most 15 digits. `CAST('9e999' AS REAL)` for infinity was tried, but `import` refuses it.

**Cost.** More views become tables, and more checks and triggers are left out, each with a note. Indexes stay.

**Test.** `test_export_keeps_the_values_that_sqlite_would_compute_otherwise` in tests/backup/test_exported_definitions.py.
