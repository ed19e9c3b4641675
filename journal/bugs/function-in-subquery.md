# Wrong answers of functions that become subqueries

A call of a SQL function that is not one expression is replaced by a subquery that holds its arguments. Two things change their meaning there.

- `count(*)` and window functions belong to the innermost query, so `f(count(*))` counted one row and did not group. An aggregate of a column stays with that column's query.
- SQLite runs an uncorrelated subquery once. A body of `SELECT gen_random_uuid() AS id`, or `square(random())`, gave every row the same value. The earlier test compared `x = x`, which cannot show that.

Both now give 0A000. A volatile argument that an expression uses once is substituted, as in PostgreSQL, so `format_number(nextval('s'))` works for each row.
Forcing the correlation would need a column that is legal in the calling clause, which grouping forbids, or a patch of SQLite.
