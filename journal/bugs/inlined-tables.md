# The tables of an inlined LATERAL subquery showed through

An inlined subquery's tables become tables of the outer query. The resolver hides their names, but SQLite sees them.

- **A revoked key was readable.** The resolver leaves `rowid` to SQLite, and checks the privilege on the keys of the visible tables. So `SELECT rowid FROM (VALUES (1)) v (n), LATERAL (SELECT name FROM t WHERE …) l`
  returned the serial key of `t` to a user who had only `SELECT (name)`. A join with an alias did the same, and so did an `ON` condition before the table.
  Refusing an unqualified `rowid` beside hidden tables was not enough, since the outer alias can equal an inner one. Now a statement that has a name of the rowid anywhere needs the key of each table that it reads.
- **A computed column ran before its own filter.** The subquery's `WHERE` becomes an `ON` condition, which SQLite evaluates after the outer `WHERE`. So `LATERAL (SELECT 10 / n AS q FROM t WHERE … AND n <> 0) l WHERE q > 0` divided by zero.
  A subquery that filters rows and calls a function in a column is now inlined only if the statement has no other condition and is no view.
  Repeating the filter in each value, as `iif(filter, value, NULL)`, would keep the inlining. It was rejected because an explicit `COLLATE` in the filter becomes the collation of the value.

No release had either defect.
