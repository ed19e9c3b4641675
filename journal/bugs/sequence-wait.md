# The wait for sequence values ignored timeouts, and held every reader thread

- Found by: an independent tester of client histories (a model).
- Symptom: on a node that was cut off, 200 blocks that inserted into a `SERIAL` table ran for 6 s with a timeout of 200 ms, and `session` reads waited meanwhile.
- Cause: the wait had no deadline, no cancellation check and no permit.
- Fix: it checks for interrupts every 20 ms, and needs the permit of a slow statement.
- Cost: past 96 such waits, one that lasts over 1 s gets 53000.
- Test: `test_timeout_stops_the_wait_for_sequence_values` in `tests/cluster/test_interrupts.py`.
