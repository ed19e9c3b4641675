# Steps used the committed labels and rows where their transaction had others

- Found by: Independent testers of long operations and of applications (models).
- Symptom: After `ALTER TYPE … ADD VALUE` in the same transaction, a conversion that compared with the label stored wrong values, and a violated check became valid. A second conversion of a table failed with 42804.
  After `TRUNCATE parent, child`, a large `COPY` committed orphans. A pending check that cast to a dropped enum failed its table's writers.
- Cause: A request did not describe the enums in its expressions, and an unknown label sorts last. Only some SQLSTATEs made a transaction that had written the table do the work itself.
  A load's steps saw the committed children, and each new parent lowered SQLite's count of violations.
- Fix: All three kinds of change describe the labels of each enum that their text names. Any failure of the steps leads to an attempt without them if the transaction has written the table, and so does a missing object.
  The count of violations now falls only for rows that it has counted, so the committed children have no effect.
- Rejected: Hiding the children from the steps worked too, and was removed as redundant.
- Cost: A concurrent change of such an enum restarts the work.
- Test: `tests/cluster/test_load_identity.py` and `tests/cluster/test_generated_long_changes.py`.
