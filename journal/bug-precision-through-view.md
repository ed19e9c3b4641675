# `CREATE TABLE AS` missed a constant `CASE` in a view

- Found by: a review of this journal.
- Symptom: A column made from a view's `CASE WHEN true THEN n ELSE 0 END` had no precision, whereas PostgreSQL gives it that of `n`.
- Cause: The refusal of such a `CASE` was state of one statement's resolver.
- Fix: The value's type carries an undecided modifier, which a view's summary stores. Not fixed: a view of an earlier release, and a condition that is constant only through a subquery's column. The new column then takes more digits than PostgreSQL's, and loses none.
- Cost: None.
- Test: The last case of `tests/drivers/agreement/constraints.sql`.
