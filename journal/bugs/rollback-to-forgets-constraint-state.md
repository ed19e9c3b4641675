# `ROLLBACK TO` forgot `SET CONSTRAINTS`, and a deferred duplicate

- Found by: independent testers of transactions and of writes (models).
- Symptom: After `SET CONSTRAINTS ALL IMMEDIATE; SAVEPOINT; INSERT; ROLLBACK TO`, an orphan's `INSERT` succeeded. A block that renamed a table behind a savepoint and undid that committed two equal values of a deferred unique key.
- Cause: `ROLLBACK TO` cleared the timing instead of restoring the savepoint's. The check of reported duplicates dropped those of an index that it could not find by name.
- Fix: A savepoint holds the timing. A reported key stays while its index is missing; checking a key that is no longer duplicated does no harm.
- Cost: None.
- Test: `test_deferred_key_in_a_block` in `tests/drivers/test_old_orphans.py`.
