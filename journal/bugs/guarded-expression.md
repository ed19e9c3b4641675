# An expression failed on rows that its guard excluded

- **Found by:** an independent tester of SQL (a model).
- **Symptom:** `sum(a / b) FILTER (WHERE b <> 0) OVER ()` gave 22012. `kind = 'number' AND value::int > 1` gave 22P02 in a select list, and in `WHERE` once an
  index held `value` but not `kind`.
- **Cause:** SQLite computes a window function's arguments for all rows, both operands of an `AND` or `OR` that is a value, and the terms that an index covers
  before the others.
- **Fix:** the translation repeats the `FILTER` condition in a `CASE` around each computed argument. `call-after-guard.patch` keeps a function call behind
  the operands that precede it.
- **Second fix:** a volatile `FILTER` condition cannot be repeated, so it moves into the `CASE` around the first argument, whose NULL the aggregate skips.
  SQLite's `json_group_array` and `json_group_object` keep NULLs, and so their `FILTER`. When SQLite inlined a subquery in `FROM`, it did not mark the outer
  expression as having a call, so the patch missed it. It now does.
- **Failed attempt:** A patch inlined simple subqueries before the rewrite for window functions, and 25,000 generated queries agreed with PostgreSQL. An independent
  tester of the fixes (a model) showed that each window then buffers the inputs of a computed column: a report over `scan IS NOT NULL` of 4,000 large values
  got 54000. Any guarded column of a wide value would do so, and that is worse than this bug, so the patch was removed.
- **Open:** SQLite computes all used columns of a subquery that it does not inline: under a window function, in a `FULL JOIN`, and on the right of a `LEFT JOIN`
  if it is a join itself or the query is `DISTINCT`. PostgreSQL inlines those. The second fix was tried on each, and does not reach them.
  As in PostgreSQL, a join or a correlated subquery can still reorder conditions.
- **Cost:** a term with a call that an index covers now follows the table lookup of an earlier term. Not measured.
  The patch also applies to a log of 2843095. A logged command that failed for such a call now succeeds, so that log needs a clean stop before the upgrade.
- **Test:** `tests/drivers/agreement/evaluation_order.sql`, and the patch's checks.
