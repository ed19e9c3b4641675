# `quorate status` counted a voter that kept restarting

- Found by: an independent tester under stress (a model).
- Symptom: With a voter that failed whenever its log segment filled, 6 to 12 of 30 reports said that any site could be lost, and `--wait-seconds` exited with 0. No alert fired.
- Cause: Every timer started again with the process, so the voter looked healthy between two failures.
- Fix: The process passes the count and the times of its failures to its next run, and reports them in `/status`. After two failures within 10 minutes it does not count until it has run for a minute
  and for twice their interval. A fixed minute would miss a node that fails every few minutes. A single failure does not count, since a repair of damage is one.
- A killed process passes no state, so the history is also in the file `running`, which a clean stop removes. A new process that finds it counts a failure. `QuorateNodeRestarting` watches the start time.
- Also: after a pause of the whole process, the first `/health` gave 503 for about 2 ms, because the last sample was over 3 s old. A request now waits up to 100 ms for a new sample.
- Cost: After a full disk has been cleared, `status --wait-seconds` waits up to a minute longer.
- Tests: `test_status_does_not_count_a_voter_that_keeps_restarting` in `tests/cluster/test_stalled_voter.py`, and `failure_history_test.cc`.
