# An untyped operand rounded a NUMERIC

- Found by: a developer, and an independent tester of the fixes (both models).
- Symptom: With `amount` = `100 / 3.0`, `DELETE FROM t WHERE amount <> coalesce(json_extract(rules, '$.amount'), amount)` deleted the row. No release did that. On 2843095 too, `SET amount = coalesce(untyped, amount)` and `coalesce(amount, fail('x'))` lost digits, and `1 IN (untyped, 1.00000000000000000001)` was true.
- Cause: The translation converted an exact `NUMERIC` to an untyped value with `+ 0`, whatever its digits. The [exact comparison](numeric-equals-other-text.md) then told a column from its rounded copy.
- Fix: The one function that translates this conversion now calls `quorate_untyped_number`, which gives 22003 if the double lacks the digits that the context requires. A quotient may still lose its fraction past the 15th digit, because `ifnull(avg(x), 'n/a')` is ordinary SQLite. Such a result is marked, so comparing a long column with it gives 22003 too. `fail` and `RAISE` no longer make a `NUMERIC` untyped.
- Second fix: An independent tester of the fixes (a model) showed that `fail` still made a short `NUMERIC` or an integer untyped, as on 2843095: `round(coalesce(price, fail('x')) * 0.05, 2)` gave 0.03 for 0.70. Every type now survives beside it (`ValueBesideAnErrorKeepsItsType`).
- Kept: That tester also met 22003 for values of 16 digits that a double can show. A later cast to `NUMERIC` would silently round them to 15, so the limit stays, and the manual now states it.
- Rejected: Keeping a long value as untyped text, which would sort after every number. Comparing constants exactly, which would make `u = 0.33333333333333333333` miss the row that this literal wrote, and lose the index of `u`.
- Cost: Statements that rounded now fail. A value of over 15 characters is parsed as a decimal; not measured. Logs and definitions of earlier releases, and imported definitions, round as before.
- Test: `UntypedOperandRoundsNoValueSilently` and `UntypedOperandAcceptsShortValuesAndQuotients` in `src/sql/numeric_test.cc`.
- Further symptoms: Testers of the fixes (models) found that a type other than `NUMERIC` beside `fail` selected SQLite's `CAST` and `->>`, and that a `fail` in a nested `CASE` or a subquery still made a `NUMERIC` a double, because only a direct call was recognized.
- Failed attempt: Strict typing alone gave 42804 for procedures of 2843095 with a nested integer condition, and was reverted (`test_integer_beside_fail_is_a_condition`).
- Third fix: An expression that can only raise an error or give NULL is marked in its type, so the mark passes through `CASE`, operators and subqueries. The value beside it, or its cast, is typed strictly. If that refuses the statement, it is translated again with SQLite's rules for those values, and each is then made strict again if the statement stays valid (`ValueBesideANestedErrorKeepsItsType`, `DefinitionsTypeEachErrorSeparately`).
- Cost of that: Such a statement, or an invalid one with `fail`, is translated up to twice for each call; not measured. If its size times the number of further calls exceeds 4 MiB, it gets the type error. A view does not store the mark, so its column that is only a `fail` stays untyped.
