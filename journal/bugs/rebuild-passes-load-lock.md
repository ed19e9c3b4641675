# A statement that recreated a key passed a large COPY's lock, and corrupted other tables

- Found by: An independent tester of long operations (a model).
- Symptom: `ALTER TABLE … DROP CONSTRAINT k, ADD CONSTRAINT k …` and the `COPY` both committed. Lookups then missed rows, and after a `REINDEX` an unrelated table lacked rows.
- Cause: The guard compared definitions and root pages around a whole statement. The new tree got the freed root, while the fork still pointed to freed pages. A `DO` could also rename the table, write it, and rename it back.
- Fix: Filling an index and rewriting a table check the locks themselves. The guard covers the table's OID, and encloses each statement of a `DO`.
- Cost: None. `REINDEX` no longer waits for the load of another table.
- Test: `tests/cluster/test_load_identity.py` and `tests/cluster/test_generated_long_changes.py`.
