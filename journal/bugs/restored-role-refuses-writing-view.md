# A restored role did not apply at once to a view that writes

- Found by: an independent tester of the core's fixes (a model).
- Symptom: With `session` reads, a query of a view that calls `nextval` got 42501 on a follower just after the role was restored on the master, 10 times of 10. A direct `nextval` never failed.
- Cause: `needs_current_account` takes the query for a read. The stale role gave 42501, and `needs_escalation` sends only 25006 to the master.
- Fix: A query that gets this refusal on a snapshot that is not linearizable runs again on one that is. So does a block's first query.
- Limit: After its first query, a block keeps the role of its snapshot, as before.
- Cost: That refusal needs a read index, and so a quorum, as does the refusal of any other write.
- Test: `test_restored_role_applies_to_a_view_that_writes` in `tests/cluster/test_accounts.py`.
