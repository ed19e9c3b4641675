# A write at a non-voter without a link to the master never ended

- Found by: an independent tester of replication (a model).
- Symptom: With one link between sites down, the write had no reply in 60 s, and `/health` stayed 200.
- Cause: A non-voter learns the master's name from the voter that it fetches from, and took that for a link.
- Fix: It sends writes only to a master that answers its pings. Otherwise it refuses them after 5 s, and `/health` is 503.
- Cost: A non-voter in another site notices the cut after 6 s, and may serve up to 2 s later after its start.
- Test: `test_non_voter_without_a_link_to_the_master_refuses_writes` in `tests/cluster/test_stalled_requests.py`.
