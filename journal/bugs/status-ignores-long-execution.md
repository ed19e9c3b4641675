# A rolling restart after a long job stopped all writes

An independent tester of the core's fixes (a model) found it, and made the measurements.

- Symptom: One of three voters restarted after the announcement of a job of 10 s. After the commit, `quorate status --wait-seconds` succeeded, and a second voter stopped for 10 s. No write committed for about 10 s.
- Cause: The other two voters remain a prepared quorum, so the job is not announced again. The restarted voter executes it in log order and votes for nothing meanwhile, but passed `ClusterView::can_vote`.
- Fix: `--wait-seconds` notes the commit index once every member serves, and waits until every voter has applied it. A fixed index is reachable under load, unlike the latest one.
- Cost: Under load it takes one more poll of 200 ms. Voters get at least 3 s for that index, even past the timeout.
- Limits: It reports the present. If the job commits between `status` and the next stop, writes still wait, so the procedure repeats `status` after a pause. Without `--wait-seconds`, the voter counts for the first 3 s, as documented.
- Rejected: Announcing the job again after each voter's restart. That discards the other voters' attempts, and one rolling restart of six voters would use up the four repeats.
- Test: `test_status_waits_for_a_restarted_voter_that_executes_a_long_job` in `tests/cluster/test_stalled_voter.py`.
