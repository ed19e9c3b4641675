# `pending_job_count` was wrong after `backup --salvage`

- Found by: the developer of `--salvage` (a model), by reading.
- Symptom: A command that had queued a job failed in the salvage. The restored cluster reported -1 pending jobs.
- Cause: The log's entry for the job holds its record as an input, so the job ran and subtracted 1, although nothing had added it.
- Fix: A salvage computes each entry's change of the count from the records that the copy has.
- Test: `test_salvage_counts_the_jobs_that_it_has_queued` in `tests/cluster/test_irreproducible_entry.py`.
