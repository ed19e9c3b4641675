# A trigger's NULL in an `INTEGER PRIMARY KEY` became another key

- Found by: an independent tester of SQL (a model).
- Symptom: A summary trigger booked a receipt without a category to the largest key plus one. PostgreSQL, and the same statement outside a trigger, give 23502.
- Cause: Triggers had no check, so that SQLite's `VALUES (NULL, …)` kept assigning a key.
- Fix: Only that literal is exempt, and an `INSTEAD OF INSERT` trigger, whose `NEW` cannot tell an omitted column from a NULL. An export omits the check.
- Cost: A trigger of 2843095, or an imported one, keeps SQLite's meaning until it is created again.
- Test: `test_trigger_assigns_only_an_omitted_key`.
- Open: A select list with `*` has no check (`tests/known_bugs/test_known_wrong_answers.py`). The check wraps the query in a fixed column list, and an independent tester of the fixes (a model) showed that this blocked `ADD COLUMN` and `RENAME COLUMN`, so that part was reverted (`test_trigger_with_star_follows_column_changes`).
