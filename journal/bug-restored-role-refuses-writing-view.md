# A restored role does not apply at once to a view that writes

Open. An independent tester of the core's fixes (a model) found it, and made the measurements.

- Symptom: With `session` reads, a query of a view that calls `nextval` got 42501 on a follower just after the role was restored on the master, 10 times of 10. A direct `nextval` never failed.
- Cause: `needs_current_account` takes the query for a read. The stale role gives 42501, and `needs_escalation` sends only 25006 to the master.
- Attempts: None, since it was found just before the release. A fix could confirm that refusal with a read barrier.
- Test: `test_restored_role_applies_to_a_view_that_writes` in `tests/known_bugs/test_known_write_bugs.py`, an expected failure.
