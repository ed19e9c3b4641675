# A request that was prepared before its table existed gave 0A000 for ever

- Found by: an independent tester of drivers (a model).
- Symptom: With the messages of node-postgres, a named `INSERT … RETURNING … WITH (request_id = …)` got 42P01, and after `CREATE TABLE` always 0A000.
- Cause: The Parse succeeds, for the sake of retries. Its empty description then counted as one that the client knew.
- Fix: The next schema change replaces a description that did not fit the schema, unless the client has received it.
- Cost: None.
- Test: `test_request_that_was_prepared_before_its_table_works_afterwards` in `tests/cluster/test_extended_protocol.py`.
