# A block's access mode followed the default, and `ROLLBACK TO` did not restore it

- Found by: an independent tester of clients and connectors (a model).
- Symptom: `SET default_transaction_read_only = off` made an open read-only block writable. `ROLLBACK TO` did not undo `SET TRANSACTION READ ONLY`.
- Cause: The mode was computed from the current default. Reads in read-only mode record no expectations, so the mode had to stay.
- Fix: A block keeps its mode when the default changes. Reads record expectations while a savepoint can make the block writable again.
- Cost: None.
- Test: `test_default_does_not_change_the_access_mode_of_a_block` and `test_rollback_to_undoes_read_only_and_keeps_the_reads` in `tests/cluster/test_extended_protocol.py`.
