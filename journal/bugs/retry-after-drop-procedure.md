# A described retry failed after DROP PROCEDURE

- Found by: an independent tester of writes (a model).
- Symptom: With asyncpg, the retry of a committed `CALL` got 42883. So it did after the procedure was replaced by one with more parameters.
- Cause: The driver describes the statement before it sends the request ID, and the types were gone.
- Fix: An internal table keeps the last former definition for each name and parameter count. It only describes a `CALL` with a request ID. A new ID gets 42883 from its execution.
- Cost: One row for each former definition.
- Test: `test_described_retry_outlasts_its_procedure` in `tests/cluster/test_extended_protocol.py`.
