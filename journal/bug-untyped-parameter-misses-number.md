# A parameter without a type misses an untyped number in CASE and nullif

- Found by: an independent tester of the SQL fixes (a model).
- Symptom: `CASE untyped WHEN $1` and `nullif(untyped, $1)` miss a number that `untyped = $1` matches.
- Probable cause: The parameter is compared as text.
- Open: No fix was attempted.
- Test: `tests/known_bugs/test_known_wrong_answers.py`.
