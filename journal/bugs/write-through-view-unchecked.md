# A view could write in a read-only block, and with a replaced password

- Found by: an independent tester of drivers and sessions (a model).
- Symptom: A query of a view that calls `enqueue` committed after `SET TRANSACTION READ ONLY`, and on a login that no quorum had confirmed. The second was a regression of the fix that made `COMMIT` keep such writes. A read-only block could also be made writable again.
- Cause: Both checks went by the statement's kind, and the query is a read.
- Fix: Such a statement runs read-only on the client's node. A block that has used its read-only mode cannot leave it (25001).
- Cost: None.
- Test: `test_read_only_block_stays_read_only` in `tests/cluster/test_extended_protocol.py`; `test_login_without_a_quorum_cannot_write_through_a_view` in `tests/cluster/test_accounts.py`.
