# The upgrade from 279b3df skipped a default in parentheses

- Found by: an independent tester of the operator's tools (a model).
- Symptom: `DEFAULT (CURRENT_DATE)` stored the date of UTC in every session.
- Cause: A default that starts with a parenthesis, a sign or `CAST` counted as a constant, which keeps its text.
- Fix: It counts as one only without a call.
- Test: `test_default_in_parentheses_follows_the_session_zone` in `tests/upgrade/test_earlier_columns.py`.
