# `COLLATE "C"` maps the case of all letters

Open. 2843095 has it too.

- Found by: an independent tester of SQL (a model).
- Symptom: Under that collation, `lower('ÉMILE')` is `émile`, and `ILIKE 'é%'` and `~* 'é'` match. PostgreSQL maps only ASCII letters there.
- Cause: `parse_collation` rewrites it to `BINARY`, and an expression's type carries no collation for the case functions to read.
- Attempts: None, for lack of time.
- Test: `test_collation_c_maps_only_ascii_letters`, an expected failure.
