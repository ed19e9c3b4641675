# `ORDER BY a, b LIMIT n` saw a write of its `WITH` clause

- Found by: an independent tester of queries (a model).
- Symptom: After an `INSERT` in `WITH`, the query gave one of three rows.
- Cause: The ordered scan's probes name the table, whereas the query reads its earlier rows.
- Fix: A table that an earlier step has changed gets no ordered scan.
- Cost: Such a query sorts.
- Test: `tests/drivers/agreement/captured_names.sql`.
