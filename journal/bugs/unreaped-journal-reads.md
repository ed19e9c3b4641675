# The loader did not notice finished reads unless it waited

- Found by: an experiment in which the loader polled instead of waiting. Its reads then never finished.
- Cause: With `IORING_SETUP_DEFER_TASKRUN`, completions appear only in a system call that asks for them. liburing makes that call for a count of zero only if the ring also has `IORING_SETUP_TASKRUN_FLAG`.
- Effect: The loader waits on the database file's ring, and polls the journal's. So a page in the journal was loaded only once no read of the database file was running, and its batch could wait for up to 50 ms.
  A loader with further steps to do saw no completion either. The share of this in the latency on six machines was not measured.
- Fix: The ring has that flag.
- Test: `ReadQueueTest.CallThatDoesNotWaitReportsFinishedReads`.
