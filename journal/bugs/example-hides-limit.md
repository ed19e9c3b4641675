# The example service answered a large upload with "internal error"

- Found by: an independent tester of SQL and drivers (a model).
- Symptom: On nodes with a `memory_limit` of 512 MiB, an upload of under 16 MiB got status 500 without a cause.
- Cause: The service had no case for 54000.
- Fix: It answers 413 with the database's message.
- Test: `test_upload_past_a_limit_of_the_nodes_gives_413`.
