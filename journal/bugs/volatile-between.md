# A volatile subject of BETWEEN ran once

- Found by: the developer of the fix in `volatile-call-count.md` (a model).
- Symptom: `nextval(s) BETWEEN 1 AND 1` was true, and is false in PostgreSQL. A comparison of over 100 expressions with PostgreSQL 18 showed other call counts also for a volatile bound, and in `IN` lists.
  `CASE`, `nullif`, `coalesce`, `greatest`, casts and comparisons of two rows agreed.
- Cause: PostgreSQL expands `BETWEEN`, and an `IN` list with columns or rows, to separate comparisons, and computes a whole array before it compares. SQLite evaluates the subject once, both bounds always, and items until one matches.
- Fix: The translator splits a `BETWEEN` with a volatile call. The other forms give 0A000.
- Not changed: PostgreSQL skips a call whose value it does not need, as in `nextval(s) + NULL`, before an empty subquery of `IN`, or for the last row of `lag`. It also orders the conditions of `WHERE` by cost, and swaps the operands of `integer + date`.
  That order of evaluation is undefined. A stored view or trigger keeps its text.
- Cost: Those rare forms are refused.
- Test: `BetweenIsTwoComparisons` and `RefusesAComparisonWithAnotherCallCount` in `src/sql/volatile_call_test.cc`.
