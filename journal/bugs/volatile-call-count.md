# A function with an effect ran for the wrong rows, twice or never

Found by independent testers of writes, of queries and of client histories (models).

**Symptom.** `SELECT delete_job(id) … ORDER BY id LIMIT 1` deleted every job. `SELECT count(*) FROM (SELECT enqueue(…) …)` queued none.
A `WITH` query of `gen_random_uuid()` gave `RETURNING` another value than it stored.

**Cause.** SQLite has no notion of a volatile function. It computes result columns before it sorts, drops unused ones, and copies or reruns subqueries.
The translator's `LIMIT -1 OFFSET 0` prevented only flattening, and `setval` and `fail` were not marked.

**Fix.** `patches/sqlite/volatile-calls.patch` adds a function flag with PostgreSQL's rules. It is in SQLite and not in the translator so that it also
governs stored views and triggers, which therefore need no migration, and the statements that `plan_write` generates.
`effect_resolver.cc` refuses a job function or `setval` where PostgreSQL's own count depends on its plan.
A comparison with `random` or `nextval` uses no index, as in PostgreSQL, and a sort key that repeats a volatile result column becomes its position.

The rewrite that moves a call above the sort was compared on 6,000 generated queries, with and without the flag on an identity function, under
`SQLITE_DEBUG` and AddressSanitizer. They differed only where unpatched SQLite gives "misuse of aggregate".

**Cost.** A few rare forms give 0A000 (docs/sql.md). A stored view or trigger that already has one is not refused. Only the preparation of a statement with a volatile call takes longer.

**OFFSET.** The fix's developer found that `nextval` was not called for the rows that `OFFSET` skips. `patches/sqlite/volatile-offset.patch` computes those rows
if the select list has `nextval` or `fail`, and a sort below it then keeps all rows. Random functions are left alone, because their skipped calls do not show.

**Comparisons.** See `volatile-between.md`.

**Test.** `src/sql/volatile_call_test.cc`, and the patch's checks.
