# Large jobs made each other fail for ever

- Found by: independent testers of the guards and of the storage layer (models).
- Symptom: Of 100 jobs that each changed 85% of the limit on pages, none finished in 60 s and 7,650 executions.
- Cause: Up to 12 long jobs grew in one memory pool. Whichever found it full was deferred for 1 s, and the next started at once.
- Fix: Such a job waits for the only long-task permit of its class, ahead of other waiters. It is deferred only if it fails alone.
  The same 100 jobs then finished their first five in 3.2 s.
- Cost: Other long jobs wait meanwhile. Commands still get 53000, and their clients retry.
- Test: `tests/cluster/test_large_jobs.py`, `JobsThatExhaustAPoolTogetherRunAlone`.
