# Concurrent inserts exhausted a `SMALLSERIAL`

- Found by: an independent tester of the core's fixes (a model).
- Symptom: Eight autocommit clients each copied 1,000 rows three times. After 8,000 to 10,000 rows, every insert got 22003. One client at a time stored all 24,000.
- Cause: Each attempt of a command or job on the master drew new values, as after a conflict.
- Fix: A task keeps the values that it has drawn, and its next attempt gets them first. With twelve clients, the largest key of 467,046 rows was 467,046. Before, that of 511,422 rows was 1,133,511.
  A task that calls `setval` reuses nothing: `setval(s, nextval(s) + 49)` would start below keys that have committed meanwhile. Job IDs are not reused either.
- Cost: One allocation for each command that draws a key. Concurrent inserts outside a block can commit out of key order, as in PostgreSQL.
- Test: `test_concurrent_inserts_do_not_exhaust_a_small_sequence` in `tests/cluster/test_sequences.py`, and `src/execution/reusable_sequence_values_test.cc`.
