# A write got 25006 after its user's role was restored

- Found by: an independent tester who checked recorded histories (a model).
- Symptom: A connection at a far node was idle while its user was `read_only`. Just after the role `read_write` was restored, 10 of its 20 inserts got 25006.
- Cause: The cached role decided whether the account was looked up with a read barrier. It was `read_write`, so the lookup was local, and found the obsolete role. The write then ran as a local read.
- Fix: A local lookup that finds `read_only` before a write is repeated with the barrier.
- Cost: One read index for the first write after a demotion, as for each later one.
- Test: `test_restored_role_applies_to_a_connection_that_was_idle` in `tests/cluster/test_accounts.py`.
