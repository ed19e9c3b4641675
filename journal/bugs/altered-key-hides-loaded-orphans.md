# ALTER CONSTRAINT let a large COPY commit orphans

- Found by: An independent tester of the changes to large loads (a model), before their release.
- Symptom: A block loaded a row without a parent under a deferred foreign key, made the key `NOT DEFERRABLE` or `INITIALLY IMMEDIATE`, and committed.
- Cause: The commit of a load with violations validates the keys that are deferred at that time.
- Fix: `ALTER CONSTRAINT` validates such a key when it stops being deferred, and gives 23503. PostgreSQL refuses the statement with 55006 while any check is pending.
- Cost: That statement reads the table, but only after a load with violations in its transaction.
- Test: `test_key_that_becomes_immediate_checks_the_loaded_rows` in `tests/cluster/test_deferred_long_checks.py`.
