# A procedure's parameter lost its name, so a `DELETE` emptied its table

- Found by: an independent tester of clients and writes (a model).
- Symptom: `WITH chosen AS (SELECT id) DELETE FROM t WHERE id IN (SELECT id FROM chosen)` removed all rows. With the parameters `price` and `"price-fee"`, `$2` stored 9 for 40. A body with `$1` and a bare name failed at each call.
- Cause: Bare names and `$n` were both replaced by the text `:name`. That names no result column, has no quotes, and turns bare names off.
- Fix: `$n` stays as it is written. A bare name becomes a reference by number, which names its result column. A bare name is still a column if the body writes `$n` of the same parameter, so `id = $1` cannot become true for all rows after a rename. Stored procedures are parsed from their source, and so need no migration.
- Cost: None.
- Test: `tests/drivers/agreement/captured_names.sql` and `tests/drivers/test_parameters_and_merge.py`.
