# The whole row of a scalar function was a record

- Found by: an independent tester of queries (a model).
- Symptom: `jsonb_agg(item.*)` wrapped each element in an object.
- Cause: Only the bare alias of a built-in function stood for its value.
- Fix: The column records that it is its table's value, and each reference to the whole row follows that.
- Cost: None.
- Test: `captured_names.sql` and `moved_clauses.sql` in `tests/drivers/agreement`.
