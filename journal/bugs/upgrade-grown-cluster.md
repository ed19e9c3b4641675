# After a crash, the upgrade of a recently grown cluster waited for ever

**Found by** a second independent tester of the operator's tools (a model).

**Symptom.** a1, whose checkpoint had no other member, upgraded alone. b1 and c1, which held 50 more commits, then waited for it, and it for them.

**Cause.** "All voters" were those of the latest checkpoint, although the log after it had added two.

**Fix.** Each node reports the last members in its log, and the most recent log is executed only once its voters have all reported.

**Cost.** A node reads its log after the checkpoint once more.

**Test.** tests/upgrade/test_grown_cluster.py.
