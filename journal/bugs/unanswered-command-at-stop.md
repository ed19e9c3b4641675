# A long command got no reply when its node stopped

- Found by: an independent tester of clients (a model).
- Symptom: after SIGTERM, the connection of a write that needed 6 s closed without a message, and the write committed later.
- Cause: the process exited when the wait for its clients timed out, and nothing had ended their commands.
- Fix: a quarter into that wait the node cancels the unfinished commands. Each gets 57014 or 40003, and then 57P01.
- Cost: a read has 0.75 s less to finish. Cancelling halfway left no time for the 0.5 s that a write waits for a verdict.
- Test: `test_long_command_gets_a_reply_when_its_node_stops` in `tests/cluster/test_held_memory.py`.
