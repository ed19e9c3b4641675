# statement_timestamp() equalled now() in a block

- Cause: Both were translated to `now()`, which was the time of its first call in the transaction.
- Fix: An expectation holds the statement's time beside the transaction's, and `now()` is the time of `BEGIN`. With only the first change, `statement_timestamp() > now()` was still false in the first statement that called either.
- A statement that arrives with its block's `COMMIT` has no expectation, and gets the master's time, but no less than `now()`.
- `enqueue_unique` joins only a job that is not nearly due. It judges that by the present time, since a long block would otherwise join a job that is about to start, and get 40001.
- Tests: `tests/cluster/test_blocks.py`.
