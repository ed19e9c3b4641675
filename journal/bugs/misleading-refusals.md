# Some of PostgreSQL's forms got a misleading error

- Found by: an independent tester of the drivers (a model).
- Symptom: `TRUNCATE … RESTART IDENTITY`, `TRUNCATE … CASCADE` and `MOVE` gave 42601, and `TRUNCATE ONLY t` 42P01 for "only". `ON CONFLICT (k) WHERE active = true` gave 42P10 for an index `WHERE active`. The docs listed none of them, nor `ON CONFLICT ON CONSTRAINT` and `CREATE OR REPLACE VIEW`.
- Cause: The parser did not know the forms. SQLite matches a partial index only by an identical condition.
- Fix: `TRUNCATE` takes `ONLY`, `CONTINUE IDENTITY`, `RESTRICT`, and `CASCADE` if no other table refers to the table. `ON CONSTRAINT` becomes the columns of that key. The other forms give 0A000 with their name, and are in `docs/sql.md`. In an earlier release's log each fails as it did.
- Second fix: A tester of the fix (a model) found that `ON CONSTRAINT "k"` selected an earlier key `"K"`, and updated another row. The exact name now comes first, and a name that matches several keys gives 0A000 (`OnConstraintPrefersTheExactName` in `src/sql/executor_test.cc`).
- Not done: `RESTART IDENTITY` needs a reset that a rollback undoes, which `setval` is not. `CREATE OR REPLACE VIEW` needs the view's dependents to be translated again. The partial index needs a proof that one condition implies another.
- Cost: An `ON CONFLICT (…) WHERE` that matches no index gives 0A000 even where PostgreSQL gives 42P10.
- Test: `tests/drivers/agreement/write_forms.sql`, `test_unsupported_form_is_named` in `tests/cluster/test_writes.py`, and `test_forms_that_were_refused_are_replayed_as_errors` in `tests/upgrade/test_previous_log.py`.
