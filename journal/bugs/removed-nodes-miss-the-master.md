# Nodes that `force-quorum` had removed formed a second cluster beside the survivors

**Found by** an independent tester of consensus (a model).

**Symptom.** After a forced quorum, an added node became the master. The lost sites returned, reached every survivor, and committed on without an alarm.

**Cause.** Only the master expelled, since only it is sure that a node has not been added again. The removed nodes did not know the new master.

**Fix.** Every node with the forced quorum in its log expels, unless it has to yield itself. A replaying node does so through its notice, which has the resumptions and members of its last term.
A node that lags may then expel one that has been added again, so an expulsion is no longer final. Each verdict has a version: the time of the forced quorum, and the sender's commit index.
A ping from a node that follows a master of that history, without a conflict, is the verdict "member". The highest version holds, and the node then recovers again.
If each side has a forced quorum that the other lacks, only the later one expels. Otherwise a forgotten survivor of an abandoned attempt would stop the running cluster.

**Why it is safe.** An expulsion only stops a node. A node that resumes is in the state of one that was added and restarted, which was the procedure before.

**What remains.** A quorum of removed nodes that was only paused can commit until its first ping is answered. No protocol prevents that, since it needs no survivor to commit. It keeps those writes, with the alarm.
One survivor that is started after the operator has gone back to the old nodes, without forcing a quorum there, stops them until it is stopped and they restart.

**Test.** `test_removed_nodes_stop_although_they_do_not_know_the_master`, `OperatorTest.LaggingSurvivorDoesNotKeepOutANodeThatWasAddedAgain`, `OperatorTest.LaterOfTwoForcedQuorumsPrevails`, and [the simulator's outages](../outage-simulation.md).
