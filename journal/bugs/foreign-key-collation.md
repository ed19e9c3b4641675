# Foreign keys confused equal and identical `NUMERIC` keys

- Found by: an independent tester of the SQL layer (a model).
- Symptom: The row (1.0, 1.00), which refers to itself, gave 23503. `ON UPDATE CASCADE` did not copy a change from 1.0 to 1.00.
- Cause: SQLite compares a self-reference without the key's collation, and decides with the collation whether a key has changed.
- Fix: `self-reference-collation.patch` and `cascade-equal-key.patch` in `patches/sqlite`.
- Second fix: A developer (a model) found that `RESTRICT`, `SET NULL` and `SET DEFAULT` still ignored such a change. They now act on it, as in PostgreSQL, except under SQLite's own collations and in an earlier release's log: `tests/drivers/agreement/foreign_keys.sql` and `test_actions_are_replayed_as_they_ran`.
- Cost: A change of case in a `NOCASE` key now cascades too.
- Test: The last answers in `tests/drivers/agreement/edge_cases.sql`.
