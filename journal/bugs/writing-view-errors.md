# A view that writes gave needless errors

- Found by: an independent tester of the storage layer (a model).
- Symptoms: A query of a view that calls `nextval` got 25006 outside a block. If a read-only savepoint had refused it, the block's `COMMIT` always got 40001.
- Causes: The query's text shows no write, so it ran as a read. The master did not know that a statement had been read-only, so there it succeeded.
- Fix: Reads that get 25006 without being read-only go to the master, and later pipelined reads run again. The master refuses writes in a statement whose expected result is 25006.
- Relatives: The query also got 25006 in one message with `COMMIT`. A block that read `quorate_statements` in a read-only savepoint, and then wrote, always got 40001.
  The master cannot verify that read, so `COMMIT` now reports its 0A000.
- Cost: Such a query starts on the client's node before it runs on the master. Each read computes the deadline that it would have as a write.
- Tests: `test_query_commits_a_write_in_a_view` and the five tests after it in `tests/cluster/test_session_state.py`.
