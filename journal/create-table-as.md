# Column types in `CREATE TABLE … AS`

**Problem.** SQLite declares the new columns by their affinity alone. The differential tester found that `SMALLINT`, `VARCHAR`, `CHAR` and `BYTEA` columns changed their types silently. Dates, booleans and `NUMERIC` were refused.

**Options.**

1. Refuse those four types too. This was done first, and broke `CREATE TABLE copy AS SELECT * FROM t` for tables that the first release copied.
2. Create a typed table, then translate `INSERT … SELECT`. Not built: the query would be resolved a second time, when the new table can hide a catalog relation of the same name.
3. Resolve the query once, and produce both the translated `INSERT` and the text of an ordinary `CREATE TABLE`. Chosen. The definition takes the usual translation, and the rows pass through the pre-update hook, so the scan of each new table is gone.

**Wrong guesses**, found by the cases in `tests/drivers/agreement/create_table_as.sql`:

- The resolver's length and scale are not PostgreSQL's type modifier: they describe the values. `max(n)` kept the scale of `n`, so a later insert was rounded, and `1::numeric(3,2)` lost its precision. A scan of the tokens for casts and calls was the first fix; it refused needlessly, and missed views and scalar subqueries. `ValueType` now carries the modifier itself, by the rules of PostgreSQL's `exprTypmod`, and a view's summary stores it.
- `coalesce(n, NULL)` keeps the modifier of `n`, against `exprTypmod`: PostgreSQL creates the table from the planned query. For the same reason `CASE WHEN true THEN n ELSE 0 END` keeps it there. That is refused, and so is `max` of a `CHAR(n)`. The refusal does not see such a `CASE` inside a view, nor other constant folding.
- Parameters of DDL were neither described nor converted. They now are, for this statement.
