# A learner that had diverged became a voter

**Found by** an independent tester of replication (a model), by reading. The simulator reproduced it.

**Symptom.** A learner refused a batch and was promoted before it had a snapshot, so quorums counted a node that could not vote.

**Cause.** The master measures the progress of a follower with a refusal by its flushes, and took that for having caught up.

**Fix.** Promotion also requires that the learner reports no refusal.

**Cost.** None.

**Test.** `MembershipTest.LearnerThatHasRefusedABatchIsPromotedOnlyAfterItsSnapshot`.
