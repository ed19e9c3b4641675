# The steps of `MERGE` changed values, counts and errors

- Found by: an independent tester of clients and writes (a model).
- Symptom: The alias of a scalar function was stored as a record. A volatile view was read once for each kind of match. `RETURNING` paired rows wrongly after `RAISE(IGNORE)`. The tag counted the rows of a write in `WITH`. Two clauses could not swap a deferrable key.
- Cause: The lowering into `WITH` queries kept no record of which column is a function's value, of the source's volatility, or of which steps are its own. Keys were checked after each step.
- Fix: A column records that it is its table's value, and a step that it is an action. Every volatile source is materialized. Deferrable keys are checked after the last write, also for writes in `WITH`. Pairing by order is refused with 0A000 if an insert can be skipped.
- Cost: None.
- Test: `tests/drivers/agreement/captured_names.sql` and `tests/drivers/test_parameters_and_merge.py`.
