# Three statements failed only in steps

- Found by: Independent testers of long operations and of limits (models).
- Symptom: A large `COPY` into a table that refers to itself failed for an old row under a `NOT VALID` key. `REINDEX` of a deferrable key refused an exchange of two keys. A conversion of rows of 1 MB got 54000.
- Cause: The load checked every row. The hidden index was always unique, and so checked each row at once. Steps were sized in rows, by the time of earlier ones.
- Fix: An orphan is an error only if the committed table lacks its key. The hidden index of such a rebuild is not unique. After 54000 from a step of several rows, a new driver continues with one row, and grows from there.
- Cost: None.
- Test: `tests/cluster/test_load_identity.py`.
