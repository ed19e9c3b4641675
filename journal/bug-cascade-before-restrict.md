# A cascade deleted a row that another key protected

- **Found by:** an independent tester of the SQL fixes (a model), for `NO ACTION`. `RESTRICT` was tried as a relative.
- **Symptom:** a row referred to one parent through an older key with `RESTRICT` or `NO ACTION`, and a newer one with `CASCADE`. Deleting the parent deleted
  the row. PostgreSQL refuses.
- **Cause:** PostgreSQL runs each deleted row's checks and actions oldest first, and those of cascaded deletions afterwards. SQLite runs actions newest first
  and depth first, and checks `NO ACTION` after the statement.
- **Fix:** `restrict-before-cascade.patch` first checks each `RESTRICT` that is older than every action on the statement's table.
- **Open:** the other orders. Reversing SQLite's order is not enough, because it stays depth first: with cascades from companies to products and to orders,
  and `RESTRICT` from orders to products, it would refuse a deletion that both systems now accept. The same result needs PostgreSQL's queue of actions, which
  was not attempted.
- **Test:** the patch's check and `tests/drivers/agreement/foreign_keys.sql`; for the open part, `tests/known_bugs/test_known_sql_bugs.py`.
