# A rolling restart after a long job stops all writes

Open. An independent tester of the core's fixes (a model) found it, and made the measurements.

- Symptom: One of three voters restarted after the announcement of a job of 10 s. After the commit, `quorate status --wait-seconds` succeeded, and a second voter stopped for 10 s. No write committed for about 10 s.
- Cause: The other two voters remain a prepared quorum, so the job is not announced again. The restarted voter executes it in log order and votes for nothing meanwhile, but passes `ClusterView::can_vote`.
- Attempts: None, since it was found just before the release. A fix could make `status` wait for that voter's applied index.
- Test: `test_status_waits_for_a_restarted_voter_that_executes_a_long_job` in `tests/known_bugs/test_known_write_bugs.py`, an expected failure.
