# Under load, a distant master never handed over

**Found by** an independent tester of replication (a model).

**Symptom.** With round trips of 200 ms or more from the master's site, and a steady load, the master stayed although the other sites were a near quorum. `transfer-master` was refused.

**Cause.** A follower counted as caught up within a fixed 250 ms. Under load that sample is one to two round trips old without any lag. The promotion of a learner used the same test.

**Fix.** The test allows two round trips more, and a handover waits one more round trip for its successor's vote.

**Test.** `ElectionTest.MasterLeavesADistantSiteUnderLoad`, at 200, 300 and 550 ms.
