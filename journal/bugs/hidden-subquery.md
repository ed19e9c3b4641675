# An UPDATE saw its own changes, and an OR lost a row

- **Found by:** an independent tester of queries (a model), by reading SQLite's planner; the OR case by an independent tester of limits and guards (a
  model), from regression tests that SQLite added later.
- **Symptom:** An UPDATE whose WHERE compared a NUMERIC sum changed one row of three. A view with a subquery as a column gave no row under an OR over
  two indexes.
- **Cause:** Both decisions test `EP_Subquery`, which COLLATE and the substitution of a view's columns do not propagate. The translator adds a COLLATE
  to each NUMERIC comparison.
- **Fix:** `hidden-subquery.patch` searches the tree at the two decisions. Propagating the flag in the two known places would leave every other
  rewrite that forgets it.
- **Test:** `tests/drivers/agreement/query_plans.sql`, which fails on 2843095.
