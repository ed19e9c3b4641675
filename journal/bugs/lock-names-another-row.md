# A block locked another row than it had deleted or inserted

- Found by: independent testers of transactions and of applications (models).
- Symptom: After a block had deleted the row with the key 3, `SKIP LOCKED` skipped the free row 1. Without a primary key, a block's lock on its new row also locked another client's new row.
- Cause: A deletion hashed the hidden rowid as if it were the key. A new row's rowid is provisional, and concurrent transactions get the same one.
- Fix: Both paths of execution report a deleted row's key when locks need it. A block remembers the rows that it has inserted, and locks none of them, since no other client can see them.
- Cost: A block hashes the key of each changed row, up to 100,000. Later new rows are locked as before.
- Test: `tests/cluster/test_locked_writes.py`.
