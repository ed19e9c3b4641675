# One message stopped a node's other clients

- Found by: an independent tester of limits (a model).
- Symptom: a binary `NUMERIC[]` of 30,000 times 1e1960 stopped other connections for over 20 s, and a simple query of 64 MB for 5 s.
- Cause: the connection thread converted each number through a big integer several times, and parsed the whole query in one step.
- Fix: binary numbers are decoded and rendered as text, without arithmetic, and decoded parameters are limited like a command. A long query yields its thread after every 64 KiB, and obeys timeouts and cancellations while its syntax is checked.
- Cost: none measured. Splitting a query, parsing one statement and rendering one result are still single steps, which their size limits bound.
- Test: `tests/cluster/test_held_memory.py`.
