# Consecutive large COPY statements kept only the last request ID

- Found by: An independent tester of long operations (a model). The generated test found the last symptom.
- Symptom: The first statement's rows were lost if the second ID had committed before, and loaded twice by a retry otherwise. The retry of a block gave 23505 in place of 22023 for a `COPY` without an ID.
- Cause: The second `COPY` extends the first one's load, and replaced its statement in the transaction. It checked neither its ID nor its privileges. An error of a step never passed through a statement, where retries are recognized.
- Fix: The earlier statement stays, with its tag and ID, and only the last publishes. Each checks its ID before it loads. If an ID commits during the load, the commit gets 40001.
  A failed extension undoes the whole load, and a violated constraint becomes the error of a statement. The commit checks the privileges again.
- Cost: None.
- Test: `tests/cluster/test_load_identity.py` and `tests/cluster/test_generated_long_changes.py`.
