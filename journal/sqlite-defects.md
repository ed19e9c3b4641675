# The last known wrong results

The manual listed four defects of SQLite 3.40, and a view could outlive its table's types. All are handled in revision 3.

| defect | tried | chosen |
| --- | --- | --- |
| An `ON` that tests only an enclosing query ends a `RIGHT JOIN`. | Rewriting the `ON` alone misses a subquery in `FROM` that selects such a column. | The scalar subquery that already hid constants, in both places. |
| A partial index on the right table of a `RIGHT JOIN`. | Hand-written joins of two tables were all right. Random joins, compared with and without the index, gave 7 differences in about 29,000 queries. In each, a later `ON` repeats the index's `WHERE`. | `NOT INDEXED`, which also loses the table's other indexes. Adding it to every stored right join would slow views that have no partial index, so an index that comes after such a view is refused. |
| `c IS NULL` in an aggregate of no rows. | `+c` is folded too. | `ifnull(c, NULL)`, only in aggregates without `GROUP BY`, so that `WHERE` keeps its indexes. |
| `group_concat` over a window. | `coalesce(…, '')` is not enough: a sliding frame of two empty strings gave NULL for `,`. `EXCLUDE NO OTHERS` is right, but computes each frame anew. | A suffix of invalid UTF-8 on each value, removed from the result. |

## A view over a table that is created again

Refusing `DROP TABLE`, as PostgreSQL does, would break programs that drop a table and create it with the same types. So `DROP` records the
column types for each view or trigger that names the table, and a later schema change that brings a column back with another type fails with 2BP01.
The test is by name, so it also refuses a change to a column that the view does not use.

SQLite itself refuses the last step of "create, copy, drop, rename" while a view lacks its table, so that migration has always had to drop the view.

A view that is dropped while its own table is missing has no types to record, so it cannot come back until its dependents are dropped.
