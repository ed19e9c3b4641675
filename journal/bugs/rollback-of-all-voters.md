# A rollback of all voters went unnoticed, and repeated their terms

**Found by** the developers (models). An independent tester of consensus (a model) showed its effect, and the simulator's outages found it too.

**Symptom.** A sole voter served an older image of its volume as current. Three voters that were rolled back together used the same term again, so their non-voter served other rows than they did, without an alarm.

**Cause.** The voters confirmed each other, so they skipped no terms, and a position no longer identified a history.

**Fix.** Without a reboot, [the witness](../witness.md) shows the rollback, and the voters wait. After a reboot nothing can show it. So a voter without a witness now skips terms, unless voters that have recovered intersect every quorum.
The next term is then a resumption, which every message and every snapshot names.

**Rejected: a hash of the history in each message.** Two nodes can compare hashes only at an index for which both have one, so each would have to keep one for every term, across trims and snapshots. The list of resumptions is
that record already, and the model checks it. Every fork begins with a start of voters that rely on each other's disks, so a random term there tells the histories apart as a hash would.

**Cost.** Each reboot of all voters raises the term by up to a few 10⁹, and adds about 30 bytes to every ping. A node that then drops uncommitted batches keeps a copy in `damaged/`.

**What remains.** A sole voter that is rolled back and rebooted has nothing to compare with. The same holds for all voters together, until a node with the lost commits returns.

**Test.** `test_sole_voter_waits_after_a_rollback_until_the_loss_is_accepted`, `test_non_voter_detects_that_rebooted_voters_were_rolled_back`, and `WitnessTest`.
