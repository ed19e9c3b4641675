# A scan of `quorate_jobs` saw its own jobs

- Found by: an independent tester of writes (a model).
- Symptom: With 1,000 pending jobs, `SELECT enqueue(…) FROM quorate_jobs` queued 1,768.
- Cause: Each page of the scan was merged with all of the transaction's writes so far.
- Fix: A scan ignores the keys that were first written after its cursor opened.
- Cost: None.
- Test: `ScanDoesNotSeeTheJobsOfItsOwnStatement` in `src/sql/jobs/jobs_test.cc`.
