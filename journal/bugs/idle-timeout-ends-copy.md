# The idle-in-transaction timeout disconnected a COPY

- Found by: an independent tester of the drivers (a model).
- Symptom: An upload in a block got 25P03 when its source paused for longer than `idle_in_transaction_session_timeout`. PostgreSQL counts it as active.
- Cause: Every wait for input counted as idle, also that for `COPY` data.
- Fix: While a `COPY` waits for data, the timeout is at least 1 h. As before, the connection ends after 10 s if its transaction holds memory that others need, and a checkpoint can take its snapshot.
- Cost: A stalled upload keeps its block for 1 h instead of 60 s.
- Test: `CopyOutlastsTheIdleTimeoutButNotItsOwn` in `src/pgwire/session/transaction_test.cc`.
