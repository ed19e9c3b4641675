# Some ordinary names were refused

- Found by: an independent tester of SQL (a model).
- Symptom: A table `transaction`, a column `index` and an alias `AS limit` gave 42601 without quotes. `DROP COLUMN temp` gave "temporary objects are not supported". 2843095 does the same.
- Cause: SQLite reserves those words. For `DROP COLUMN`, its authorizer gets the column's name where it otherwise gets the database's.
- Fix: The translation quotes `commit`, `index`, `transaction`, and any reserved alias of a result column. The authorizer ignores that argument for `ALTER TABLE`.
- Still refused: Names that are also keywords inside a statement, such as `set` and `values`, and nine forms from the same report. [sql.md](../../docs/sql.md#differences-from-postgresql) now lists them.
- Cost: A log of 2843095 that ends with a refused `DROP COLUMN temp` needs a clean stop before the upgrade. Its syntax errors replay as before.
- Test: `tests/drivers/agreement/alterations.sql`.
