# The right side of a RIGHT JOIN read the outer query's table

In `FROM t, u RIGHT JOIN LATERAL (SELECT t.k) l ON ...`, PostgreSQL lets `l` read `t`, and refuses a reference to `u`. The resolver hid both tables.
At the top level that gave a misleading 42P01. In a subquery whose outer query also had a `t`, or a column `k`, the name resolved to that query, and the answer was wrong.

The tables now stay visible, and a reference to one is an error: 42P10 for the join's left side, as in PostgreSQL, and 0A000 for a table before the join.
Supporting the latter needs a third lowering, since neither an inlined subquery nor a virtual table with correlated arguments can be the preserved side.

The last cases of `tests/drivers/agreement/lateral.sql` test it.
