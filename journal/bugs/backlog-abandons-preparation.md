# A large record made followers drop an announced command

- Found by: an independent tester of the storage layer (a model), by reading. The test below showed it on a cluster.
- Symptom: If a large job committed while followers were executing an announced command, they stopped, and executed it again in log order. All later votes wait for that.
- Cause: A follower gave up the execution whenever it was backlogged, so that its snapshot could not delay a checkpoint. Unapplied entries and records count as a backlog too, but wait for no snapshot.
- Fix: It gives up only while a full page cache waits for a checkpoint.
- Test: `test_follower_keeps_an_announced_command_through_a_backlog_of_records` in tests/cluster/test_long_commands.py.
