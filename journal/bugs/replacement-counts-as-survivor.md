# `force-quorum` took empty replacements for survivors

- Found by: an independent tester of consensus (a model), by reading.
- Symptom: Empty nodes with the lost nodes' names at new addresses made the command refuse, since the voters "are a quorum". `trust-disk` could not help nodes that are no members.
- Cause: The commands matched replies to members by name, but a member is a name at a peer address.
- Fix: A reply has its node's ID. Among equal logs, the plan prefers that of a member.
- Cost: None.
- Test: `test_force_quorum_counts_no_replacement_at_another_address`.
