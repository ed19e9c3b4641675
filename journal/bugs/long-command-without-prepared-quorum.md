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
- Fix: The master announces the work again if the voters whose links have lasted since the announcement are no quorum.
- Cost: Broken links without a restart also begin the wait again. The master checks its links every 20 ms.
- Limits: It repeats an announcement at most four times, so that the work commits, and only if twice the execution time remains until the deadline.
  It does not learn of a preparation that failed for lack of memory (by reading; not reproduced).
- Test: `test_job_is_announced_again_after_its_followers_restart`.
