# The message of `RAISE` was not translated

- Found by: an independent tester of clients (a model).
- Symptom: A trigger could call the internal `quorate_nextval` in the message, and arithmetic in it had SQLite's meaning.
- Cause: The parser skipped the parentheses of `RAISE`.
- Fix: The message is resolved like any expression, and cast to text.
- Cost: None.
- Test: `test_message_of_raise_is_translated` in `tests/cluster/test_value_types.py`.
