# Jobs and recorded results reached other users

- Found by: the developers (models), who had documented it; an independent tester of the known issues (a model) showed it.
- Symptom: Every user read all jobs' arguments and errors in `quorate_jobs`. A later user of a dropped name got its recorded results, retried its jobs, and lent them its privileges.
- Cause: The view had no filter, and both kinds of record held only the user's name.
- Fix: The view and `job_state` skip other users' jobs. A job holds its user's generation, which counts the drops of that name, and a request's fingerprints are XORed with it. So the key stays the same and the ID stays used, but nothing matches.
  Stored records have no generation, and a migration would have to rewrite billions. Instead, stored users go on using 0, and only a user that is created now uses its true generation, which exceeds 0 after any drop.
- Not fixed: `job_state` says `committed` for any user's job. Those IDs are kept as a compressed set for ever, and an owner for each would be a new store. It shows no argument.
- Cost: A job that is pending when its user is dropped fails, even if the name returns. A user's scan of the view reads all jobs. The first user of a name stores no more bytes.
- Test: `tests/cluster/test_user_isolation.py`.
