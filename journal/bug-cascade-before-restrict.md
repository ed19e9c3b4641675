# A cascade deleted a row that another key protected

- **Found by:** an independent tester of the SQL fixes (a model), for `NO ACTION`. `RESTRICT` was tried as a relative.
- **Symptom:** a row referred to one parent through an older key with `RESTRICT` or `NO ACTION`, and a newer one with `CASCADE`. Deleting the parent deleted
  the row. PostgreSQL refuses.
- **Cause:** PostgreSQL runs each deleted row's checks and actions oldest first, and those of cascaded deletions afterwards. SQLite runs actions newest first
  and depth first, and checks `NO ACTION` after the statement.
- **Fix:** `restrict-before-cascade.patch` first checks each `RESTRICT` that is older than every action on the statement's table.
- **Open:** the other orders. Reversing SQLite's order is not enough, because it stays depth first: with cascades from companies to products and to orders,
  and `RESTRICT` from orders to products, it would refuse a deletion that both systems now accept. The same result needs PostgreSQL's queue of actions.
  A tester of the fix (a model) also found two false 23001: `ADD COLUMN` stores its key before the table's constraints, so it counts as older; and a row that a
  cascade deletes from the statement's own table still counts as referring.
- **Failed attempt:** a patch of 561 lines gave SQLite that queue where the schema makes the order matter. It matched PostgreSQL in 3,074 random statements,
  but an independent tester (a model) found five regressions. A row's `AFTER UPDATE` trigger ran after its `AFTER DELETE` trigger; `UPDATE OR REPLACE` gave a
  replaced row's children to another parent; queued copies of large rows met the memory limit; `import` lost the keys' ages; and a trigger could no longer
  reassign a deleted row's children. It is not merged.
- **Test:** the patch's check and `tests/drivers/agreement/foreign_keys.sql`; for the open part, `tests/known_bugs/test_known_sql_bugs.py`.
