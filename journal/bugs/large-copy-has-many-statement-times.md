# A large `COPY` stored many values of `statement_timestamp()`

- Found by: an independent tester of clients and writes (a model).
- Symptom: 35 values for one statement.
- Cause: Its steps carry only the time of `now()`.
- Fix: That time also serves `statement_timestamp()`. `clock_timestamp()` keeps each step's own, so that it still rises. In an interactive block the value is that of `BEGIN`, which is too early: the steps would need a further field. `tests/known_bugs/test_known_copy_time.py` shows that.
- Cost: None.
- Test: `tests/drivers/test_statement_values.py`.
