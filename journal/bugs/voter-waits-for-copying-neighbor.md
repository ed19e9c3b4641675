# The master held back a voter until its neighbor had copied the log

- Found by: an independent tester of consensus (a model).
- Symptom: A replaced node copied 250 MiB over a full link, and its neighbor was cut off for 0.6 s. The neighbor then stayed at one index, and the loss of one more voter stopped writes for 17 s.
- Cause: A follower behind the commit index waits for a neighbor that is further behind, so that they can share one copy. That had no bound, and ignored whether commits needed the follower.
- Fix: It never waits if it would complete a quorum. Nor does it wait if the master has all that it lacks in memory, while the neighbor is further behind than that.
- Failed attempt: Waiting for 1 s, and then sending for 1 s. Under load the two never met, which `ReplicationTest.SiteCatchesUpOverALinkThatFitsOneCopy` showed.
- What remains: A follower that lacks more than the log's tail in memory still waits, unless commits need it.
- Test: `CatchUpTest.VoterDoesNotWaitForANeighborThatCopiesTheLog`.
