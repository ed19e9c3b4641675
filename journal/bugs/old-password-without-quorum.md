# An old password logged in at a node without a quorum

- Found by: the developers (models), who chose it as a trade-off; an independent tester of the known issues (a model) showed it.
- Symptom: After an acknowledged `ALTER USER … PASSWORD` or `DROP USER`, the old password read all data of a node that was cut off, for 30 s.
- Cause: After 1 s without a quorum, a login was checked against the node's own state.
- Fix: A login waits for a linearizable snapshot, or gets 57P03. The unconfirmed state of a connection is gone.
- Cost: A node without a quorum serves `session` reads only on connections that are already open. During an election, a login waits for the new master.
- Test: `test_node_without_a_quorum_does_not_accept_a_replaced_password`.
