# A trigger's NULL in an `INTEGER PRIMARY KEY` became another key

- Found by: an independent tester of SQL (a model).
- Symptom: A summary trigger booked a receipt without a category to the largest key plus one. PostgreSQL, and the same statement outside a trigger, give 23502.
- Cause: Triggers had no check, so that SQLite's `VALUES (NULL, …)` kept assigning a key.
- Fix: Only that literal is exempt, and an `INSTEAD OF INSERT` trigger, whose `NEW` cannot tell an omitted column from a NULL. An export omits the check.
- Cost: A trigger of 2843095, or an imported one, keeps SQLite's meaning until it is created again.
- Test: `test_trigger_assigns_only_an_omitted_key`.
- Failed attempt for a select list with `*`: The same check wraps the query in a fixed column list. An independent tester of the fixes (a model) showed that this blocked `ADD COLUMN` and `RENAME COLUMN`.
- Fix for `*`: The stored `INSERT` has the comment `/*quorate_key_not_null*/`, for which `trigger-null-key.patch` checks the key after SQLite has expanded the list. If the key lies between two stars, any literal `NULL` between them exempts it. Tests: `test_trigger_with_star_follows_column_changes` and `test_literal_null_beside_a_star_omits_the_key`.
- Compound queries: Only the first branch decided, so its literal `NULL` exempted a later branch's computed NULL. Now every branch that supplies rows must have the literal or a constant. A check inside each branch was rejected: it would also see rows that `EXCEPT` or `LIMIT` drop. So a literal beside a computed key gives 23502, as in PostgreSQL. Test: `test_literal_null_key_exempts_no_other_branch`.
