# A cascade deleted a row that another key protected

- **Found by:** an independent tester of the SQL fixes (a model), for `NO ACTION`. `RESTRICT` was tried as a relative.
- **Symptom:** a row referred to one parent through an older key with `RESTRICT` or `NO ACTION`, and a newer one with `CASCADE`. Deleting the parent deleted
  the row. PostgreSQL refuses.
- **Cause:** PostgreSQL runs each deleted row's checks and actions oldest first, and those of cascaded deletions afterwards. SQLite runs actions newest first
  and depth first, and checks `NO ACTION` after the statement.
- **First attempt:** a patch checked only a `RESTRICT` that was older than every action. A tester of it (a model) found two false 23001: `ADD COLUMN` stores its
  key before the table's constraints, so it counted as older; and a row that a cascade deleted from the statement's own table still counted as referring.
- **Second attempt:** a patch of 561 lines kept PostgreSQL's queue in memory, and queued `AFTER` triggers too. An independent tester (a model) found five
  regressions, so it was not merged. A row's `AFTER UPDATE` trigger ran after its `AFTER DELETE` trigger; `UPDATE OR REPLACE` gave a replaced row's children to
  another parent; queued copies of large rows met the memory limit; `import` lost the keys' ages; and a trigger could no longer reassign a deleted row's children.
- **Fix:** `work-queue-for-foreign-keys.patch` queues only key values, in a temporary table, and only if the schema lets the order matter. Triggers and `REPLACE`
  are SQLite's, so a statement with one keeps SQLite's order, with the first attempt's early `RESTRICT` and without its two defects. The translator records the
  age of an added key in a comment, which `import` keeps.
- **Measured:** 10,552 statements ran on random schemas, with upserts, savepoints and added keys. Those without a trigger or `REPLACE` had PostgreSQL 18's outcome
  and rows, except 6 with the difference below. Both refused 19 with different SQLSTATEs. The tester's five scripts pass.
- **Costs:** such a statement opens a temporary table, and can search a `NO ACTION` child twice for each parent. A cascade to 600,000 orders with an item
  each succeeded with a `memory_limit` of 512 MiB; one to 1,000,000 met the limit of changed pages, as before.
- **Regressions of the fix,** which an independent tester (a model) found, and which are corrected: `DO UPDATE` without a target opened a queue for each unique index,
  and ran only the last; queued checks that no action could affect met the limit of temporary files; and with a trigger, `RESTRICT` within one table refused a valid
  deletion beside `SET NULL`, and let a newer cascade go first.
- **Remaining differences:**
  - With a trigger, cascades between tables run depth first. [`RESTRICT` within a table](restrict-beside-own-cascade.md) has its own fix.
  - SQLite and earlier releases did not record when `ADD COLUMN` added a key, so no fix can recover that order.
  - Only some of PostgreSQL's [checks that a written row has a parent](action-hides-missing-parent.md) are queued.
- **Test:** `tests/drivers/test_foreign_key_order.py`, `tests/drivers/agreement/foreign_keys.sql`, `test_cascade_past_an_older_key_is_replayed` and
  `test_import_keeps_the_age_of_an_exported_key`.
