# One damaged pending job stopped all later jobs

- Found by: an independent tester of the storage layer (a model).
- Symptom: On a single node with a flipped bit in a pending job's argument, a new job was still pending after 30 s.
- Cause: The scan for pending jobs failed at that record each time, and new jobs waited for the scan.
- Fix: The scan finds the unreadable ID by bisection, passes it, and tries it again every 5 s. While scans fail, new jobs start without them. The damaged job stays pending.
- Still open: Overwriting that record as failed was considered, and not built. It would destroy the job if an absent node has it intact, and the unique key, which only the record names, would go on absorbing new jobs. Expected to fail: `test_pending_job_with_a_damaged_record_ends`.
- Cost: None without damage.
- Test: `test_damaged_pending_job_does_not_stop_other_jobs`.
