# A large COPY ignored, waited for, or conflicted with the earlier statements of its own block

- Found by: An independent tester of long operations (a model).
- Symptom: After `DROP TABLE t; CREATE TABLE t`, the load went into the dropped table. A trigger used the old definition of a replaced view, and `AUTOINCREMENT` went on after `RESTART IDENTITY`.
  After `REINDEX`, `VALIDATE CONSTRAINT` or an undone index, the `COPY` waited for ever, or every `COMMIT` got 40001.
- Cause: The commit repeats the block's statements under the load's locks. The client's node predicted whether that would work from the final text of the definitions, which shows neither a replaced object nor an undone statement.
  The load also did not know its block's stepped changes, nor the views of which a trigger reads no column.
- Fix: Once the load has its locks, a block with DDL is replayed under them, with the guard that the commit will use. If that reports a conflict, the load is undone and the `COPY` is one command.
  The block's own changes and undone loads are obstacles too, a load that no statement publishes is undone at once, and a load locks the views that its triggers name.
- Rejected: Exempting a block from its own load's locks, and comparing OIDs when it publishes. A rename, a write and a second rename leave every definition and OID as it was.
- Cost: A block with DDL is replayed once more for each large `COPY`. In these cases a `COPY` above the size of a command gets 54000.
- Test: `tests/cluster/test_load_identity.py` and `tests/cluster/test_generated_long_changes.py`.
