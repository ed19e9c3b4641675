# `ALTER TABLE` dropped the column that it had added, or missed a new key

- Found by: An independent tester of schema changes (a model).
- Symptom: On a narrow table, `DROP COLUMN IF EXISTS x, ADD x …` succeeded and left no `x`. `ADD k …, ADD PRIMARY KEY (k), ADD parent … REFERENCES` of the same table found no key.
- Cause: The [order of actions](order-of-table-actions.md) postponed all drops if there were as many as the table had columns, even of missing columns. It put a key either before or behind all new columns.
- Fix: A drop is never postponed if the statement adds a column of that name. Beside a new column with a foreign key, a key directly follows its own columns.
- Test: `tests/drivers/agreement/table_actions.sql`.
