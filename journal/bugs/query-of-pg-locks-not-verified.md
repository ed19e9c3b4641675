# A query that named `pg_locks` was never verified

- Found by: an independent tester of transactions (a model).
- Symptom: Two blocks selected the same free task `AND NOT EXISTS (SELECT … FROM pg_locks …)`, updated it, and both committed.
- Cause: Only the client's node can list sessions and locks, so an empty statement replaced any query with one of five tokens.
- Fix: The statement records the rows of these views and the results of these functions, and its replay gets them from there. It is replaced only if its execution has read no table.
- Cost: A writing block's log entry holds those rows, if the query has also read a table.
- Test: `tests/cluster/test_locked_writes.py`.
