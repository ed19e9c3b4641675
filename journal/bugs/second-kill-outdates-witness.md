# Two kills in a row made an intact disk disagree with its witness

- Found by: an independent tester of consensus (a model), before the release. The simulator stores the state and the witness in one step, so it could not.
- Symptom: A node was killed just after it had renamed its new consensus state, and again before the next run's rename. With a site down, it then waited for `trust-disk`.
- Cause: The [witness](../witness.md) accepts the stored state and the one being written. The second run replaced the latter, which was the one on the disk.
- Fix: A start that finds the announced state on its disk records it as the stored one.
- Test: `test_disk_is_trusted_after_kills_during_writes_of_the_consensus_state`.
