# A statement under the default timeout limited its whole command to 30 s

- Found by: independent testers of the clients and of recovery (models).
- Symptom: A block with `SET LOCAL statement_timeout = '20min'` after its first query got 54000 at `COMMIT`. It was a regression of the fix for deferred settings.
- Cause: The longest of several timeouts took 0 for none, but 0 leaves the default limit of 30 s.
- Fix: 0 counts as that limit.
- Cost: None.
- Test: `DefaultDoesNotShortenALongerTimeoutOfTheSameCommand` in `src/pgwire/session/transaction_test.cc`.
