# A SQL function ignored its caller's context

**Found by** an independent tester (a model), who compared statements with PostgreSQL.

**Symptom.** A body that is a string read the tables of its creator's `search_path`, and no temporary table. A `VOLATILE` function did not see
the rows that its statement had already changed. A volatile query in a function ran once for all calls if it read no argument.

**Cause.** Functions are inlined. Their names were qualified at creation, and SQLite treats the inlined query like any subquery: it may evaluate it
before the first write, and only once unless it is correlated.

**Fix.**

- The body is stored as written, and qualified with the caller's path at each inlining. Only a call whose body depends on the path is marked, so
  other statements keep sharing one plan. A view, default or check stores one translation, so it gets 0A000 if the path would change it.
- Seeing the statement's own changes needs the writes to interleave with the calls, which SQLite's two-pass `UPDATE` and `INSERT … SELECT` rule out.
  So a `VOLATILE` function that reads the written table gets 0A000, unless no row can have changed before the call: a write of one row, outside `RETURNING`.
  That exception keeps `INSERT INTO t VALUES (next_number())` working, which matters because `VOLATILE` is the default.
- [A patch](../../patches/sqlite/volatile-repeat.patch) adds `quorate_reevaluate(x)`, which treats each volatile subquery in `x` as correlated. A fake
  reference to an outer column would not do, since the caller may have no `FROM` item. Three cases that accepted 0A000 require the answer again.

**Still refused.** A volatile argument beside a subquery, and a volatile `WITH` query that a function reads twice.

**Test.** `tests/drivers/agreement/sql_functions.sql` and `tests/drivers/test_search_path.py`.
