# A node that was catching up accepted a replaced password

- Found by: an independent tester of deployment and monitoring (a model).
- Symptom: The old password logged in and read rows written after the change. The new one was refused.
- Cause: The login took every failure of its linearizable lookup for a missing quorum, and a lagging node refuses lookups at once. The later check of the schema version ran before the read waited for its index.
- Fix: Only a missing read index counts as a missing quorum; a node that is behind makes the login wait, or refuses it with 57P03. A login that had no quorum is checked against the verifier in every snapshot that it opens.
- Cost: A lagging node that has a quorum takes no new connections for `session` reads.
- Test: `test_node_that_is_behind_does_not_accept_a_replaced_password` in `tests/cluster/test_accounts.py`.
