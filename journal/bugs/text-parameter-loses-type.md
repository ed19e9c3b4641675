# A text parameter lost its inferred type

- Found by: the differential tester.
- Symptom: An `INSERT` that was prepared for a `TIMESTAMPTZ` column stored `2025-01-01` after the column became `TEXT`. PostgreSQL stores `2025-01-01 00:00:00+00`.
- Cause: The executor inferred the type again from the current schema.
- Fix: When a schema change alters an inferred type other than text, the statement declares the first one. That is safe only if the first one was current: a node that is behind would otherwise turn `007` into `7` for good. So the Parse of such a named statement waits for a read barrier.
- Second fix: The tester then showed that `CHAR` needs the same, because its cast to `TEXT` strips spaces (`test_prepared_char_parameter_is_stripped_for_a_text_column`).
- Cost: One read index for each such statement and connection, which a later Describe does not repeat.
- Test: `test_text_parameter_keeps_its_inferred_type` and `test_inferred_type_covers_an_acknowledged_migration` in `tests/cluster/test_extended_protocol.py`.
