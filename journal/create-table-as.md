# Column types in `CREATE TABLE … AS`

**Problem.** SQLite declares the new columns by their affinity alone. The differential tester found that `SMALLINT`, `VARCHAR`, `CHAR` and `BYTEA` columns changed their types silently. Dates, booleans and `NUMERIC` were refused.

**Options.**

1. Refuse those four types too. This was done first, and broke `CREATE TABLE copy AS SELECT * FROM t` for tables that the first release copied.
2. Create a typed table, then translate `INSERT … SELECT`. Not built: the query would be resolved a second time, when the new table can hide a catalog relation of the same name.
3. Resolve the query once, and produce both the translated `INSERT` and the text of an ordinary `CREATE TABLE`. Chosen. The definition takes the usual translation, and the rows pass through the pre-update hook, so the scan of each new table is gone.

**Wrong guesses**, found by the cases in `tests/drivers/agreement/create_table_as.sql`:

- The resolver's length and scale are not PostgreSQL's type modifier: they describe the values. `max(n)` kept the scale of `n`, so a later insert was rounded, and `1::numeric(3,2)` lost its precision. The outermost cast or function call of an item now decides. Through a subquery, a set operation or a list with `*`, such a cast or call makes the statement fail with 0A000. One inside a view or a scalar subquery is not looked for.
- Parameters of DDL were neither described nor converted. They now are, for this statement.
