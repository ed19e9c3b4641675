# An expression failed on rows that its guard excluded

- **Found by:** an independent tester of SQL (a model).
- **Symptom:** `sum(a / b) FILTER (WHERE b <> 0) OVER ()` gave 22012. `kind = 'number' AND value::int > 1` gave 22P02 in a select list, and in `WHERE` once an
  index held `value` but not `kind`.
- **Cause:** SQLite computes a window function's arguments for all rows, both operands of an `AND` or `OR` that is a value, and the terms that an index covers
  before the others.
- **Fix:** the translation repeats the `FILTER` condition in a `CASE` around each computed argument. `call-after-guard.patch` keeps a function call behind
  the operands that precede it.
- **Limits:** a volatile `FILTER` condition cannot be repeated, so it guards no argument of a window function. As in PostgreSQL, a join or a correlated
  subquery can still reorder conditions. A guard does not protect a column that a subquery in `FROM` computes; PostgreSQL's does if it inlines that subquery.
- **Cost:** a term with a call that an index covers now follows the table lookup of an earlier term. Not measured.
  The patch also applies to a log of 2843095. A logged command that failed for such a call now succeeds, so that log needs a clean stop before the upgrade.
- **Test:** `tests/drivers/agreement/evaluation_order.sql`, and the patch's checks.
