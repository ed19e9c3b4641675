# A handover or a rolling restart during a long job stopped all writes

Found by an independent tester of the storage layer (a model). In both cases, the master sequenced work that no quorum had executed.

## Handover

- Symptom: SIGTERM just after the announcement of a job of 10 s stopped writes for 20 s.
- Cause: The pause ended the wait for followers, and the master then sequenced the attempt.
- Fix: It abandons the attempt, as it does a running one.
- Cost: The work starts again after any pause, including one for a change of membership.
- Test: `test_handover_leaves_an_announced_job_to_the_successor`.

## Restarted followers

- Symptom: Both followers restarted after the announcement of a job of 12 s. Writes then stopped for 14 s.
- Cause: A restart loses the prepared attempt, and the master took a follower's silence to mean that it had finished.
- First fix: The master announced the work again if the voters whose links had lasted since the announcement were no quorum. Each copy restarted the followers' attempts, so it did that at most four
  times, and only if twice the execution time remained until the deadline. Past those limits the stall remained.
- Fix: The master [waits for a quorum of reports](../long-commands.md#a-signal-instead-of-an-estimate), and a copy restarts nothing.
- Limit: A preparation that fails, as for lack of memory, is reported like a finished one.
- Tests: `test_restarted_follower_gets_the_announcement_again`, and `LongTaskTest.EveryNewConnectionRepeatsTheAnnouncementEvenNearTheDeadline`.
