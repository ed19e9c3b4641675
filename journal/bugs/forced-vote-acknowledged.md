# A forced vote acknowledged a write that only one site could execute

- Found by: an independent tester of the log's re-execution (a model).
- Symptom: With one site down and another refusing a command, its nodes voted for it unexecuted, and the client got its reply. The loss of the
  master's site then left four nodes that could not apply it.
- Cause: The origin answered at the commit index, which forced votes advance.
- Fix: Every message carries the index that a quorum has executed or holds in a snapshot, and the origin answers only up to that. Followers
  share only unforced votes. The simulator checks the rule at every step.
- Rejected: never forcing votes. A batch that the absent site may have acknowledged can then be neither committed nor dropped.
- Cost: one more integer in each message, and a second count of the votes when the commit index moves; not measured. Such a write waits for the
  snapshots. If the only executing site is lost before then, no acknowledged write is lost, but the cluster waits for it or for a salvage.
- Test: `tests/cluster/test_forced_votes.py`, `DivergenceTest.ForcedVotesAcknowledgeNoWrite`.
- Second fix: A tester of client histories (a model) suspected that a block's retry gets 22023 from its node's snapshot just as early, and it did. The node now commits an empty command
  before it sends that error, which costs one commit for each such retry. The test's case `wait_for_refused_retry` fails without it.
