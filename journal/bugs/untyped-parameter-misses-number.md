# A parameter without a type missed an untyped number

- Found by: an independent tester of the SQL fixes (a model); the related forms by a developer (a model).
- Symptom: `CASE untyped WHEN $1` and `nullif(untyped, $1)` missed a number that `untyped = $1` matches. So did `CASE $1 WHEN untyped`, `untyped = ($1)`, `= ANY(ARRAY[…])`, `$1 IN (SELECT untyped …)`, and `$1 IN (a, b)` or `$1 BETWEEN a AND b` if only `b` held a number. `greatest` and `least` sorted the parameter after every number.
- Cause: The parameter arrives as text, and only the operators also read it as a number, by the storage class of the first untyped operand.
- Fix: Each of these forms now reads it as a number where the untyped value is one. A copy of the parameter goes through the rewriter, which otherwise omits a high number from the original, so that SQLite took it for the next parameter.
- Cost: The untyped value is evaluated again for each parameter, so a volatile one gives 42P18. `$1 IN (SELECT untyped …)` needs a cast to use that column's index. Not measured. Logs of earlier releases compare as before.
- Kept: A parameter that is itself a subquery's result, as in `untyped IN (VALUES ($1))`, is text, as in PostgreSQL.
- Test: `test_untyped_parameter_matches_untyped_number` in `tests/drivers/test_implicit_conversions.py`, and the tests of untyped parameters in `src/sql/translation_test.cc`.
