# Commands committed after a cancel request, and were dropped before a Terminate

- Found by: an independent tester of clients and connectors (a model).
- Symptom: Writes that waited behind a read, in the input buffer or in a `COPY` committed after a cancel request. A disconnection behind 64 KiB of input went unnoticed. A write that was followed by Terminate and a close was lost.
- Cause: A cancel reached only submitted work. A paused connection did not watch for a hang-up, and the end of input closed it before its buffered messages were read.
- Fix: A cancel marks the deferred statements and the input so far. On a hang-up the connection reads the rest of its socket, and goes on without the client if that holds a Terminate.
- Cost: None.
- Test: `test_cancel_stops_the_commands_that_wait`, `test_cancel_stops_copy`, `test_commands_before_terminate_commit` and `test_disconnection_is_noticed_behind_unread_input` in `tests/cluster/test_extended_protocol.py`.
