# `COLLATE "C"` mapped the case of all letters

Fixed. 2843095 and e1da65a have it.

- Found by: an independent tester of SQL (a model).
- Symptom: Under that collation, `lower('ÉMILE')` was `émile`, and `ILIKE 'é%'` and `~* 'é'` matched. PostgreSQL maps only ASCII letters there.
- Cause: `parse_collation` rewrote it to `BINARY`, and an expression's type carried no collation for the case functions to read.
- Fix: Each expression derives a `TextCollation` by PostgreSQL's rule: an explicit collation beats an implicit one, and a column or a subquery makes it implicit.
  A signature names its ASCII variant in `ascii_sql`. Refusing the combination was simpler, but would have needed the same derivation.
- Stored definitions keep their calls of `lower`, so an existing index keeps its keys.
- Test: `tests/drivers/agreement/patterns.sql`.
