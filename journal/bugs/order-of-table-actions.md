# `ALTER TABLE` ran its actions in the written order

- Found by: An independent tester of writes and schema changes (a model).
- Symptom: `ADD CONSTRAINT c …, DROP CONSTRAINT IF EXISTS c` left no check, and `SET DEFAULT 30, DROP DEFAULT` no default. `ADD PRIMARY KEY …, DROP CONSTRAINT …` failed.
- Cause: PostgreSQL runs drops first, then changes of types, new columns, `NOT NULL`, keys, and other constraints and defaults.
- Fix: `sql/schema/action_order` sorts the actions so. A column that a `USING` reads is dropped after the conversion, and a table's last column after the new ones.
- Cost: `ADD c INT DEFAULT 0, ALTER c DROP DEFAULT` now gives 42703, as in PostgreSQL.
- Test: `tests/drivers/agreement/dependent_definitions.sql`.
