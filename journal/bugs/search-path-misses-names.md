# Under a search path, some names were found in `public`

- Found by: Independent testers of clients, of queries and of schema changes (models).
- Symptom: With `search_path = tenant`, `SELECT count(*) AS rows FROM uploads` read `public.uploads`, and passed over a temporary table. So did `UNION DISTINCT TABLE t`, an alias `merge`, `RETURNS SETOF t` and a row type. `ALTER COLUMN data TYPE` neither added nor removed a domain's checks.
- Cause: `list_object_positions` guessed each name's role from its neighboring tokens.
- Fix: [The parser reports the names](../parsed-names.md).
- Cost: A statement under a search path, or of a session with a temporary table, is parsed once more.
- Test: `tests/drivers/test_generated_names.py`, which finds these on 0.4.0 unaided.
