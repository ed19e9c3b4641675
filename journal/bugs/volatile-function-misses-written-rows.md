# A `VOLATILE` function missed its statement's rows without an error

- Found by: an independent tester of writes (a model).
- Symptom: `INSERT … SELECT unnest(…), next_number()` and a write through a view gave each row the same number.
- Cause: A `SELECT` without `FROM` counted as one row, and a view's tables did not count as written.
- Fix: Both now give the documented 0A000. A first version counted every table that a simple view reads, and so refused a function that reads only a table of the view's condition.
- Cost: None.
- Test: `moved_clauses.sql` and `view_write_functions.sql` in `tests/drivers/agreement`.
