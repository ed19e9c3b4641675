# A cancel request that had returned cancelled the next statement

- Found by: an independent tester of the drivers (a model).
- Symptom: After a blocking `cancel()` on an idle connection, 43 of 3,000 `SELECT 1` got 57014.
- Cause: The login thread posted the request to the session's thread and closed the socket. Clients take that for completion, and the session's thread reads input before it runs posted tasks.
- Fix: The socket stays open until the session's thread has handled the request.
- Cost: One more handoff between threads for each cancel request.
- Test: `test_finished_cancel_request_does_not_stop_the_next_statement` in `tests/drivers/test_raw_protocol.py`. Without the fix, its failure depends on timing.
