# COMMIT accepted a different error with the same SQLSTATE

Found by independent testers of the clients and of client histories (models).

**Symptom.** A block branched on "insufficient funds", and committed although the master got "account is closed".

**Cause.** The expectation of a failed statement hashed only its SQLSTATE.

**Fix.** It also covers the table, column and constraint, and the message and detail of P0001. Quorate's own wording stays out, because rewording would break replay. The earlier digest is still accepted for old logs.

**Cost.** More blocks get 40001.

**Second fix.** A tester of client histories (a model) showed that a failed `COPY` could still name another line. The expectation now also has a hash of the
whole message. Only the master compares it, and logs a difference as a rejection, so no replay depends on the wording.
`test_commit_compares_the_line_of_a_failed_copy` and `test_commit_compares_the_value_that_an_error_quotes` fail without it.

**Test.** In `tests/cluster/test_session_state.py`, failing on 2843095: `test_commit_compares_the_message_of_fail`.
