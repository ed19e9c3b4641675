# statement_timeout failed the COMMIT of many short statements

- Found by: an independent tester of the drivers (a model).
- Symptom: With a timeout of 2 s, 165 reads of 18 ms and one `INSERT` got 57014 at `COMMIT`.
- Cause: `COMMIT` repeats the whole block on the master, and had the timeout of one statement.
- Fix: Its timeout grows by 8 times the measured execution time of the block, which covers the master's execution and its longest wait for followers. The limit of a command still holds: 30 s of execution, or a longer `statement_timeout`.
- Cost: A `COMMIT` that stalls reports its timeout later. A block that needs more than the limit of a command still fails, and under a `statement_timeout` above 30 s the wait for followers counts toward it.
- Test: `CommitGetsTimeToRepeatTheBlock` and `CommitKeepsTheLimitOfACommand` in `src/pgwire/session/transaction_test.cc`.
