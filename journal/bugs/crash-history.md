# A transient executor crash was remembered for ever

- Found by: an independent tester of client histories (a model).
- Symptom: After one crash of a job, every `retry_job` failed while that node was master. After two crashes during the replay of one
  entry, a single node never served again, and did not say why.
- Cause: The crash history named a job by its ID, which a retry keeps, and never let an entry run again.
- Fix: It names a job by its ID and queueing time. A run that refuses an entry lets the next start try it once more, and raises an alarm.
- Cost: An entry that always crashes does so once more at each start.
- Test: the two tests of a single node in `tests/cluster/test_executor_crashes.py`.
