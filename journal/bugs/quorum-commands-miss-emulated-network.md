# The quorum commands dialed the addresses of `quorate dev` on the host's network

- Found by: an independent tester of consensus (a model).
- Symptom: With the cluster file of a `quorate dev` that emulates links, `bootstrap`, `trust-disk` and `force-quorum` reached no node. They dialed 10.88.0.x on the real network.
- Cause: Only the backup tools entered the emulated network's namespace.
- Fix: All commands that use peer addresses call `join_emulated_network`.
- Cost: None.
- Test: `tests/cluster/test_quorum_commands_emulated.py`.
