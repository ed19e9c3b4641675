# `CREATE TABLE AS` missed a constant `CASE` in a view

- Found by: a review of this journal.
- Symptom: A column made from a view's `CASE WHEN true THEN n ELSE 0 END` had no precision, whereas PostgreSQL gives it that of `n`.
- Cause: The refusal of such a `CASE` was state of one statement's resolver.
- Fix: The value's type carries an undecided modifier, which a view's summary stores. Each expression and each column of a subquery or view also records whether PostgreSQL may fold it (`folding.cc`), so a constant from a subquery is seen, in `coalesce` too. `count(*)` and window functions no longer count as constants. A view of an earlier release has no such record: the new column then takes more digits than PostgreSQL's, and loses none.
- Cost: None.
- Test: The last case of `tests/drivers/agreement/constraints.sql`, and the last two sections of `create_table_as.sql`.
