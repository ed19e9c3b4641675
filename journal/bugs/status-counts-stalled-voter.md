# `quorate status` counted a voter that could not vote

- Found by: an independent tester of deployment and monitoring (a model).
- Symptom: With one follower's log hung or its `TMPDIR` full, it said that any site could be lost, and writes stopped without site b. A node whose network thread had stopped kept answering `/health` with 200.
- Cause: It looked only at `can_serve`, and `/health` did not check the age of its sample.
- Fix: A voter reports `can_vote`, which is false once its votes are 3 s behind the cluster's commits. `status`, the page and the alert `QuorateVoterStalled` use it. A sample that is 3 s old reports neither serving nor voting, and a node that has lacked a committed entry for 10 s without executing any stops serving.
- Cost: A hung disk in a cluster without writes stays unnoticed until the next write.
- Test: `tests/cluster/test_stalled_voter.py`; `SmallGapCountsIfNoEntryArrives`.
