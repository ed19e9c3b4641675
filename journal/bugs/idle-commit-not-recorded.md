# The conflict alarm missed an idle node's last write

**Found by** an independent tester of the known issues (a model).

**Symptom.** A site returned to a cluster that had resumed from rolled-back disks. It dropped a write that it had acknowledged 8 s before its crash, without an alarm.

**Cause.** The commit index reached the disk only with the next batch or checkpoint.

**Fix.** `IdleCommitFile` stores the committed position in the file `committed`, once it has not changed for 250 ms. The write runs on the disk thread: in the consensus state,
it would have blocked the network thread on a hung disk.

**Cost.** One small file write for each pause in the load.

**Test.** `test_identity.py`: `test_last_write_before_an_idle_period_raises_the_conflict_alarm`.
