# `DROP COLUMN` dropped an index that did not read the column

- Found by: Independent testers of schema changes and of the operator's tools (models).
- Symptom: Dropping a column `time` dropped each index with `AT TIME ZONE`, and dropping `status` each with `::public.status`. Duplicates were then accepted. Renaming `day` also renamed the field of `INTERVAL '3' DAY` in the stored source. Dropping a column `"end"` dropped each check with a `CASE`.
- Cause: A token counted as a column's reference unless its neighbors were in a list of exceptions.
- Fix: The parser [reports the references](../parsed-names.md) of a source. A translation is read as alternating operands and operators, because it may nest more deeply than the parser allows. A source that 0.4.0 has damaged does not parse, and its translation decides.
- Test: `tests/drivers/agreement/dependent_definitions.sql`.
