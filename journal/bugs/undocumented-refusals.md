# Ordinary statements were refused

- **Found by:** an independent tester of SQL (a model).
- **Symptom:** the statements below failed, and `docs/sql.md` did not list them. The first three work on 2843095.

| Statement | Cause | Fix |
| --- | --- | --- |
| `varchar_column IN (char_column, 'x')`, and the same `CASE` | The pairs need different comparisons. | The `CHAR` gets the first operand's trailing spaces. Several constant items take its type, as in PostgreSQL. |
| a volatile column's alias in `WHERE` | It was refused for every volatile function. | Only job functions and `setval` are refused. Others are called again, as in SQLite. |
| `INTEGER PRIMARY KEY AUTOINCREMENT DEFAULT NULL` | Any default made the type `INT`, which is no rowid. | With `DEFAULT NULL` or `AUTOINCREMENT`, it stays the rowid. |
| `INSERT` of fewer values than columns, `RETURNING t.*`, `EXISTS (SELECT FROM t)`, `ADD COLUMN IF NOT EXISTS` | SQLite lacks them. | They are translated, as is `DROP COLUMN IF EXISTS`. |
| `string_agg(DISTINCT …)` | SQLite allows `DISTINCT` only with one argument. | `quorate_distinct_string_agg`, which also sorts as PostgreSQL does. |
| `DROP COLUMN` of an indexed column | SQLite keeps the index. | The indexes are dropped first. |

- **Later:** [more forms of `ADD COLUMN`, `DROP COLUMN` and `CREATE INDEX`](refused-column-changes.md).
- **Still refused:** `ALTER TABLE` with several actions, `IF EXISTS`, `CASCADE` or `RESTRICT` gives 0A000 with a hint, instead of a syntax error.
- **Test:** `src/sql/statement_forms_test.cc`, and `alterations.sql`, `evaluation_order.sql`, `padding_and_recursion.sql` and `writes.sql` in `tests/drivers/agreement`.
