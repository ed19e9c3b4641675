# A dumped or copied definition read its timestamps in another zone

- Found by: Independent testers of applications, of schema changes and of the operator's tools (models).
- Symptom: A view with `paid_at >= '2026-02-01'`, created in Tokyo, lost rows after `pg_dump | psql`, and such a check refused the table's rows. `LIKE`, a domain and a function's `RETURN` body moved the constant too.
- Cause: The catalog showed the source as written, without the zone that its entry records. Domains and functions recorded no zone.
- Fix: `dialect/catalog/typed_literals` writes an offset into each `TIMESTAMPTZ` constant. A domain and a function store that text. For other definitions the catalog derives it, so those of earlier releases need no migration.
  Only a translation knows a string's type, and lowerings move its token. So each candidate becomes a dollar-quoted string whose tag holds its position, and the coercer reports the type that it gives to a tagged string.
- Rejected: Comparing translations in two zones needs one translation for each literal.
- Cost: Building the catalog translates each definition that has a string which could be a local time. The domains and functions of 0.4.0 have no zone, and keep their behavior until they are created again.
- Test: `tests/drivers/test_dependent_definitions.py` and `tests/drivers/agreement/dependent_definitions.sql`.
