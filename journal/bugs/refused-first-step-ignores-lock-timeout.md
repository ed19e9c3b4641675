# A first step ignored lock_timeout while the share of waiting commands was full

- Found by: An independent tester of the changes to large loads (a model), before their release.
- Symptom: Behind a load and one waiting command of 4 MB, a large `COPY` or a `CREATE INDEX` got neither its 55P03 nor its 40001 before `statement_timeout`.
- Cause: The master refused the step with 53000, and the session sent it again with a new timeout.
- Fix: A step waits even if that share is full.
- Cost: Each connection may keep one small step past the share.
- Test: `test_first_step_obeys_lock_timeout_while_the_waiters_share_is_full` in `tests/cluster/test_load_waiters.py`.
