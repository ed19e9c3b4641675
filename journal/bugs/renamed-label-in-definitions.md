# `RENAME VALUE` missed functions and domains

- Found by: Independent testers of applications and of schema changes (models).
- Symptom: A `RETURN` body, a parameter's default and a domain kept the old label, and meant another value once that label was added again. A default `CASE …` became a constant. A dropped default, or a materialized view, made the statement fail.
- Cause: Only SQLite's schema was searched, for any equal string.
- Fix: `sql/schema/label_rename` finds [the literals that have the enum's type](constant-read-in-another-zone.md) in every source, replaces them, and translates defaults, views and triggers again. A check, an index or a generated column still gives 2BP01.
- Test: `tests/drivers/test_generated_definitions.py` and `tests/drivers/agreement/dependent_definitions.sql`.
