# The plan of a write to a view depended on earlier queries

- Found by: an independent tester of clients' histories (a model).
- Symptom: A committed batch with `EXPLAIN QUERY PLAN UPDATE view` could not be replayed after a crash of all nodes.
- Cause: SQLite keeps a view's latest row estimate in the connection's schema, and the plan shows a cost.
- Fix: `view-row-estimate.patch` resets it.
- Cost: None.
- Test: The patch's check, which the build runs.
