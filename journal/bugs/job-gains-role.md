# A job ran with the role of a later user of the same name

- Found by: an independent tester of the operator's tools (a model).
- Symptom: A `read_write` user queued a call of `delete_job` for an admin's job. After `DROP USER` and `CREATE USER … ROLE admin`, it committed.
- Cause: A job stored only its user's name.
- Fix: The record of a job says if its user was no admin, and it then runs with at most `read_write`, also after `retry_job`. Jobs that an earlier release queued lack that mark.
  Failing the job was rejected: a user is created again to revoke a password, and its jobs must still run. Request IDs stay with the name for the same reason. [That was later reversed.](records-reach-other-users.md)
  A tester of the fix (a model) found that a promoted user's `enqueue_unique` joined such a job. It now queues its own (`AdminJoinsNoJobFromBeforeThePromotion`).
- Cost: Two bytes in each such record.
- Test: `GainsNoRoleFromAPromotion` in `src/sql/jobs/jobs_test.cc`.
