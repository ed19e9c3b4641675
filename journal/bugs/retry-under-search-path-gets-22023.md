# An identical retry got 22023 if its names led to another schema

- Found by: an independent tester of the core (a model).
- Symptom: A request that read a temporary table got 22023 when it was retried on a new connection. So did one under `search_path = tenant, public` after its table was renamed.
- Cause: Both fingerprints covered the text with the schemas that the search path had added, including the random name of the session's temporary schema.
- Fix: The raw fingerprint covers the text as the client wrote it, and the path unless that is `public`. Leaving the path out was rejected: another tenant's request would get this one's result.
  The converted fingerprint keeps the qualified text, with `pg_temp` for the temporary schema. A retry also tries the qualified text as the raw one, which is what stored records have.
- Cost: A request under a search path is parsed once more.
- Test: `tests/cluster/test_retries_after_schema_changes.py`.
