# Independent small differences in queries

- Found by: an independent tester of queries (a model).
- Symptom: `json_each($1)` and `json(text)` had SQLite's meaning. `CURRENT_TIME` was in UTC. The catalog kept the case of unquoted names. `CHAR` was compared wrongly in a mixed `IN` list, and lost characters in `::bpchar` and `CHAR 'abc'`. A `BIGINT` column was compared with a double without rounding. `RANGE 0.1 PRECEDING` rounded differently. An outer reference changed the type of an `IN` list. `ORDER BY 0x1::int` was a position. `like(a, b)`, `::interval day` and the keyword `user` had other meanings.
- Cause: In each case the translation left the decision to SQLite, or applied one rule to all operands where PostgreSQL decides for each pair.
- Fix: All give PostgreSQL's answer, except that the last three, a `VARCHAR` against both `CHAR` and other text, and a double parameter of 2^53 to 2^63 against an integer column are refused. That refusal lets `id = $1` keep its index. `patches/sqlite/range-offset-on-current-row.patch` corrects the frame.
- Cost: An integer column that is compared with a computed double, or with a column of doubles, no longer uses its index.
- Test: `tests/drivers/agreement/edge_cases.sql`.
