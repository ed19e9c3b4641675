# One UUID was two request IDs

- Found by: an independent tester of recorded histories (a model).
- Symptom: A retry that sent its `uuid` parameter as text instead of binary committed again.
- Cause: The key came from the unconverted text, which psycopg sends without hyphens.
- Fix: Bind converts a `uuid` parameter that is a request ID or an argument of `set_config`.
- Cost: An ID that an earlier release stored without hyphens no longer matches its retry.
- Test: `test_uuid_is_one_request_id_in_both_formats` in `tests/cluster/test_extended_protocol.py`.
