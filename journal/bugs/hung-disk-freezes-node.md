# A node with a hung disk froze at the next change of term

- Found by: an independent tester of replication (a model).
- Symptom: Its clients got no answer in 40 s despite `statement_timeout`, and `/health` could stay 200.
- Cause: The network thread, which also ends requests and samples the status, flushed the consensus state itself.
- Fix: Another thread writes that state. The core's output and the peers' messages wait for it, and requests time out meanwhile. After 1 s the node drops those messages and stops serving. Passing the messages to the core meanwhile was rejected: one could truncate the log and advance the commit index before the held actions had run.
- Cost: A thread start for each change of term, vote or incarnation.
- Test: `test_node_answers_while_the_write_of_its_consensus_state_hangs` in `tests/cluster/test_stalled_requests.py`.
