# A cast after a request ID's parentheses was refused

- Found by: an independent tester of the fixes to client sessions (a model).
- Symptom: `('a')::text`, as pgJDBC's simple mode writes `?::text`, gave 42601 as a request ID, and 42883 in `set_config`.
- Cause: The parser read a cast only inside the parentheses.
- Fix: It also reads one after them.
- Test: `test_request_id_may_have_a_cast_after_its_parentheses`.
