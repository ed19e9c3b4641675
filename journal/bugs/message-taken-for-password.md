# A message about passwords was refused as a password

- Found by: an independent tester of the change that refuses a password in `DO` (a model). No release had it.
- Symptom: A trigger with `fail('cannot create user without a password')` gave 0A000, and so did a view, an enum or a `DO` with such a string.
- Cause: The search took every string with the words `CREATE USER` and `PASSWORD` for a statement.
- Fix: Only a body, or a string of `EXECUTE`, counts as code. In any other string, `PASSWORD` must precede a quote, a placeholder of `format`, or a space that ends the string.
- Cost: A message of one of those three forms is still refused.
- Test: `test_message_that_mentions_a_password_is_accepted`, and `test_nested_password_enters_neither_the_log_nor_the_activity`.
