# ruby-pg's standard type maps were empty

- Found by: an independent tester of clients and writes (a model).
- Symptom: Every value stayed a string, so `false` was the truthy `"f"`.
- Cause: The driver joins `pg_type.typinput` with `pg_proc`, which listed only `array_recv`.
- Fix: `pg_proc` lists all functions that `pg_type` refers to.
- Cost: A scan of `pg_proc` has a few hundred more rows.
- Test: `tests/drivers/agreement/driver_catalog_queries.sql`.
