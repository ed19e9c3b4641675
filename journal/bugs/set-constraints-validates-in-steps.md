# SET CONSTRAINTS got 0A000 beside a large table

- Found by: An independent tester (a model), with generated transactions that compare small and large loads.
- Symptom: While any deferred foreign key was violated, `SET CONSTRAINTS … IMMEDIATE` of another key on a table above 4 MiB failed with "a schema change inside another statement is not supported".
- Cause: The statement validated that key in steps. Taking their result drops hidden objects, which only a schema change may do.
- Fix: It validates without steps, as the commit of a load does.
- Cost: The scan counts against the statement's time limit.
- Test: `test_set_constraints_checks_a_table_above_the_threshold_of_steps` in `tests/cluster/test_deferred_long_checks.py`.
