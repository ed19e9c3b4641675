# Jobs bypassed the master's window, refused all writes and starved new jobs

- Found by: independent testers of the guards and of the storage layer (models).
- Symptom: After a bulk `enqueue` beside other traffic, the master's queue held all 250,000 jobs, and every write got 53000. So did jobs
  that waited for a long command. A loop of `retry_job` kept a new job from ever starting.
- Cause: A job with an ID below the scan's cursor entered the queue without a check for room, and a started job left the window although
  it could be parked. Jobs counted toward the limit that refuses commands.
- Fix: Such IDs form a range for a second scan, which takes turns with the first. A job holds its slot until it is installed. Jobs do not
  count toward that limit.
- Cost: 32,768 parked jobs delay the jobs behind them. `quorate_oldest_job_age_seconds` now includes jobs that have started.
- Test: `src/execution/master/job_scheduler_test.cc`, `ParkedJobsNeitherFillTheQueueNorThrottleCommands`.
