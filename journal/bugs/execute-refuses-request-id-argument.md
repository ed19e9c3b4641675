# `EXECUTE` refused a request ID as an argument

- Found by: an independent tester of clients and writes (a model).
- Symptom: 42601 at each `EXECUTE`.
- Cause: The argument is written as `(('x')::text)`, and the options took one pair of parentheses.
- Fix: They take any number. The substituted text is unchanged, so stored fingerprints still match.
- Cost: None.
- Test: `tests/drivers/test_statement_values.py`.
