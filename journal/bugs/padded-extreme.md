# `least` and `greatest` compared the padding of a `CHAR`

- Found by: the differential tester.
- Symptom: `least(c, v)` of equal `CHAR(8)` and `VARCHAR` values returned the second, without padding. A parameter that `IN` compared with both a `CHAR` and a `TEXT` column was accepted, where PostgreSQL gives 42P08.
- Cause: SQLite passes no collation to a function. The parameter was inferred as text beside a `CHAR` too, so its own trailing spaces also counted.
- Fix: The functions are told to ignore trailing spaces, and the parameter takes the type `CHAR`.
- Cost: `$1 IN (c, 'a', 'b')` gives 42P08 until the parameter is cast.
- Test: The last three cases of `tests/drivers/agreement/padding_and_recursion.sql`.
