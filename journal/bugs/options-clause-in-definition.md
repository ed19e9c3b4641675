# The options clause was read as part of its statement

- Found by: an independent tester of request IDs (a model), who added one to each statement of the agreement corpus.
- Symptom: `CREATE VIEW`, `INDEX` and `TRIGGER` stored their `WITH (request_id = …)`. The catalog and `pg_dump` showed it, the view was not updatable, and `LIKE … INCLUDING ALL` failed for a partial index.
  Under a search path, `CREATE FUNCTION` with the clause gave 42601, and so did a column such as `values` right before it. No release had these last two.
- Cause: `create_object` recorded the whole text, and the parser of names gets the whole text too.
- Fix: The source ends before the clause, and the upgrade removes it from stored sources. The parser of names ends a function's definition at the clause, which also ends an operand.
- Cost: None measured.
- Test: tests/drivers/test_options_clause.py, and tests/upgrade/test_stored_options_clause.py.
