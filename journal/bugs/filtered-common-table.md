# RETURNING and DO UPDATE saw only some rows of a WITH query

- Found by: the differential tester, in seed 5032.
- Symptom: If a write joined a `WITH` query under a condition, a subquery of it in `RETURNING` or `DO UPDATE` saw only the rows that met that condition. An upsert stored a count of 1 instead of 4.
- Cause: SQLite pushes conditions into a common table with one reference, counts the references in those clauses too late, and lets them reuse the materialized rows.
- Fix: `filtered-common-table.patch` does not offer filtered rows for reuse.
- Cost: Such a query is evaluated again. An earlier release's log that holds such a wrong result needs a clean stop before the upgrade.
- Test: the patch's check, and `tests/drivers/agreement/writes.sql`.
