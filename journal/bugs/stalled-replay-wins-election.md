# A follower that could not execute won an election, and stayed master

**Found by** independent testers of replication and of the known issues (models).

**Symptom.** A follower whose `TMPDIR` was full, or whose database file hung, was elected and never sequenced. No write committed beside a healthy quorum.

**Cause.** A node's health covered the master's workers and the checkpointer, but not the replay.

**Fix.** `Replayer::get_longest_wait` reports its workers' disk waits, and how long the next entry has been retried. After 5 s the node is unhealthy, so it hands over and seeks no mastership.

**Cost.** Writes can still stop for up to 5 s if the election comes that soon after the fault.

**Test.** `test_environment.py`: `test_follower_that_retries_a_command_does_not_stay_master`.
