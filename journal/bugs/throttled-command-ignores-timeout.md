# A command that waited for the job backlog ignored its timeout

- Found by: a developer (a model), by reading.
- Symptom: A command whose priority owed jobs stayed in the master's queue past its `statement_timeout` or a cancel request, and so did its connection's later commands.
  Its node then answers 40003 instead of 57014.
- Cause: Only a running command checks for an interruption. The scheduler resumed interrupted commands that waited for a reservation or a thread, but not those that waited for a debt.
- Fix: The same periodic scan exempts them from the debt, so that they start and fail. It visits the waiting commands only after a cancellation, or once the earliest deadline has passed.
- Test: `ThrottledCommandResumesAtItsDeadlineOrCancellation` in `src/execution/scheduler/job_progress_test.cc`.
