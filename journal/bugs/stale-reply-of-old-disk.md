# A voter trusted the stale reply of a rolled-back disk

**Found by** two second readers of the consensus model (models).

**Symptom.** Two of three voters restart, a1 on an undetectable copy. b1 reaches only a1, which replies, loses its link to b1, and recovers from c1.
b1 then trusted the disks, and served reads without a commit from before its start, although no disk was bad any more.

**Cause.** Trust ended a recovery as if the peers had confirmed it. It supports only one of the two conclusions. A node may vote if its own disk is intact, whatever the replies say.
That its log has every earlier commit depends on the disks of the peers.

**Fix.** A node that has trusted the disks votes, but serves no read until it has executed up to a read index. A restart for a snapshot keeps that state.

| rejected | because |
| --- | --- |
| a fresh round of replies after the wait | The bad disk can recover while its last reply is in transit. |
| a node recovers only once all that have its reply have acknowledged a newer one | One of them may be down, which would block a recovery beside a healthy quorum. |

The model has no `bad_replies` any more. It and the simulator used to excuse a node that trusted while any disk was an undetectable copy. They now excuse only a node that trusts its own such disk.
In return, both check the log of a trusting node when it starts to serve. Both still check it at the end of the recovery too, unless a copy took part in the outage.

**Cost.** After a resumption from trusted disks, `session` reads wait for the election and one read index.

**Test.** `RecoveryTest.StaleReplyOfARolledBackDiskHidesNoCommit`, `model_stale_reply_of_a_bad_disk` and `model_catches_reads_on_trust`. It was never shown on real processes.
