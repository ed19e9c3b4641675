# A result column's alias hid a procedure's parameter

- Found by: an independent tester of clients and writes (a model).
- Symptom: `SELECT id AS customer FROM t WHERE id = customer` selected all rows.
- Cause: SQLite's aliases in expressions were tried before the parameters.
- Fix: The order is PostgreSQL's: a column, a table, a parameter, and only then an alias.
- Cost: None.
- Test: `tests/drivers/agreement/captured_names.sql`.
