# One ping of a resumed non-voter stopped all voters of a single site

- Found by: an independent tester of consensus (a model).
- Symptom: The voters were restored from copies while their non-voter was paused. When it resumed, they raised the conflict alarm too.
- Cause: Voters of one site yield to any other node that follows a master of another history, since they may be copies from before the cluster grew. A pause counts as 100 ms, so the non-voter still reported its earlier master.
- Fix: A ping names its sender's master, and has a hash of its voters. The voters do not yield if those are their own, since only one history can then have a quorum, or if that master is in their own history.
- Rejected: Waiting until the sender has followed a master for some seconds. The copies would acknowledge writes meanwhile, and lose them.
- What remains: If the voters had changed since the copies, and the earlier master is down, the report cannot be checked, and they still yield. A restart ends that alarm.
- Test: `IdentityTest.ResumedNonVoterDoesNotStopVotersThatWereRestored`.
