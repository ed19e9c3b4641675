# Three of 30,000 simulator seeds missed a deadline for progress

**Found by** the simulator, on seeds 0 to 29,999 at 9854afd. None lost a commit, and none was shown on real processes. The deadlines are unchanged.

## Seed 23308: empty voters never adopted the cluster ID

**Symptom.** Of the voters a1 to a5 and d1, a2 to a5 were wiped while b9 was a learner. a1 and d1 held every commit, but the empty nodes never recovered.

**Cause.** Without a master, an empty node adopts an ID whose holders intersect every quorum. It took the quorums from its cluster file, which listed b9 as a voter.
Two sites of two voters had the same deadlock if one was wiped while its file listed a future node.

**Fix.** The membership in a holder's recovery reply counts too, under the conditions for a master's heartbeat: it has this node, a listed node has the ID, and none has another.

**Test.** `RecoveryTest.WipedSiteRecoversAlthoughItsClusterFileListsAFutureVoter`.

## Seed 29772: a voter with a backlog became master

**Symptom.** a4 was 400 entries behind after a wipe. It won an election, and was still executing them 2 s later.

**Cause.** A backlog only lowers a voter's rank, and only after 1 s. Nothing corrected the election's result.

**Fix.** A master that has not executed its inherited log after 500 ms resigns in favor of a voter that has voted for all of it.
Refusing votes to such a candidate was rejected: it may be the only one with the most recent log.

**Test.** `SlowExecutionTest.NewMasterWithABacklogHandsOver`.

## Seed 21077: the log grew while commits stalled

**Symptom.** A master appended 312 entries in 4 s without a commit. The next quorum needed b1, which executed 140 a second.

**Cause.** Only memory bounded the uncommitted entries.

**Fix.** While a batch has waited 1 s for its commit, the master starts no command (`Core::is_commit_overdue`). The server and the simulator's stub both obey it.
`PauseSequencer` was rejected: it abandons running commands, so a long one might never finish beside a slow follower.

**Cost.** One more atomic load for each task. A needed follower must still execute the backlog that it has, since a vote means that it did.

**Test.** `SlowExecutionTest.StalledCommitsLeaveNoLongBacklog`, `EngineTest.OverdueCommitDefersNewCommands`.
