# `set-node` reported success, and an earlier command then undid it

- Found by: an independent tester of consensus (a model).
- Symptom: `set-node --voter false` timed out, `--voter true` printed "c1 is a voter", and c1 lost its vote a few seconds later. `add-node` and `remove-node` could cross in the same way.
- Cause: A request was compared with the log's membership, but the earlier change still waited for the sequencer's pause.
- Fix: A change of membership waits while the master has one that is not in its log, while an earlier request has not started, and until the term's first commit, before which an earlier master's change could still return.
- Cost: None.
- Test: `ClusterChangeTrackerTest.ChangeFollowsAnEarlierOneThatHasTimedOut`.
