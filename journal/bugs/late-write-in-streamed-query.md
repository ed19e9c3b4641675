# A function could not draw from a sequence late in a large result

- Found by: an independent tester of clients and writes (a model).
- Symptom: 25006 after the first 256 KiB.
- Cause: A streamed query is read-only, and only the caller's tokens decided whether it may stream.
- Fix: Its translation and its views decide too.
- Cost: Such a result is limited like that of a write.
- Test: `tests/drivers/test_statement_values.py`.
