# A far site's blocks starve on a hot row

- Found by: a load test of interactive transactions, in which 0 of the far site's 546 blocks committed.
- Symptom: While a client near the master keeps changing a row, every far block that reads and then writes it gets 40001.
- Cause: A block holds nothing on the master. At least one round trip passes between the state that it reads and its commit.
- Open: Once the client has the value, and another write of the row has been acknowledged, no serial order admits the block. So any fix makes the other writers wait or fail while a client thinks.
  That is a lock, and the interface promises that transactions take none. No such fix was built. A statement, a batch or a procedure runs on the master, and does not starve.
- Comparison: PostgreSQL 18 starves the same serializable block. With 100 ms between its statements and one fast competitor, 0 of 100 attempts committed.
- Test: `tests/known_bugs/test_known_starvation.py`, which is expected to fail.
