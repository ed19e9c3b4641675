# A statement ran with later settings

Found by independent testers of the clients and of client histories (models).

**Symptom.** `SET; statement; RESET` in one batch read stale rows and ignored its timeout.

**Cause.** `SET` acts at once, but deferred statements read the settings only when they ran.

**Fix.** `StatementSettings` captures them when a statement is deferred.

**Cost.** A command has one deadline, so it gets the longest of its statements' timeouts. Splitting the batch would have exposed it to 40001.

**Test.** In `tests/cluster/test_session_state.py`, failing on 2843095: `test_read_keeps_its_min_commit_index`, `test_statement_keeps_its_timeout`.
