# A schema or a literal disabled an implicit lock

- Found by: an independent tester of transactions (a model).
- Symptom: Outside `public`, an increment that was read back got 40001. So did racing inserts of a value with the word `conflict`.
- Cause: The choice searched the text for `schema.table`, and for keywords.
- Fix: The parser reports the clauses. The search for a table uses its bare name; it can only take a needless implicit lock, or miss one behind a view, which the commit then verifies.
- Cost: None.
- Test: `tests/cluster/test_lock_snapshots.py`.
