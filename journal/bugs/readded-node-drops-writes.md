# A node that missed its brief removal never completed a write again

- Found by: an independent tester of replication (a model).
- Symptom: After a removal that was undone within a second, writes at that node had no reply.
- Cause: The master dropped the non-member's write, and then discarded all later ones as following a gap. The node saw no reason to resend.
- Fix: A node resends its outstanding writes after it executes any membership batch. The master discards those that it has.
- Cost: Outstanding writes travel twice at a change of membership.
- Test: `test_writes_resume_at_a_node_that_missed_its_brief_removal` in `tests/cluster/test_stalled_requests.py`.
