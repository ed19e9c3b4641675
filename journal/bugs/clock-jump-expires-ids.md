# One host's clock jump refused new request IDs for as long as the jump

- Found by: an independent tester of client histories (a model).
- Symptom: The master's host was a year ahead for one request of its own. Every new version 7 ID then got 55000, also after a restart.
- Cause: The request horizon, which cannot be lowered, followed the master's clock and one ID.
- Fix: Pings carry the wall time, and the horizon follows only a time that a quorum has reached.
- Cost: IDs expire about one ping interval later. A single node still trusts its own clock.
- Test: `test_clock_of_one_node_expires_no_id` in `tests/cluster/test_request_id_retention.py`.
