# A `read_only` user could stop writes

- Found by: an independent tester of roles and limits (a model).
- Symptom: A long `CALL`, or a long query before a refused `DELETE`, stopped other writes for 6 to 16 s.
- Cause: The role was checked only on the master, so every node executed the command, and the master reserved what it had read.
- Fix: The client's node runs or refuses such a user's statements, after it has confirmed the role with a quorum. Only `ALTER USER` and statements with a request ID (a retry after a demotion) go to the master, and they cannot share a transaction with others.
- Cost: One more read index for a `read_only` user's `CALL`.
- Test: `test_commands_of_a_read_only_user_stay_off_the_log` in `tests/cluster/test_accounts.py`.
