# A child with two parents was counted as an orphan twice

- Symptom: `DROP TABLE` gave 23503 for a table whose `NUMERIC` refers to its own untyped key, which holds both `7` and `'7'`.
- Cause: SQLite keeps one counter of orphans. Removing a parent added each of its children, also one that had the other parent, and removing the child subtracted it once. So the kind is wider than `DROP`: `DELETE` of all rows, a cascade, and removing only one of the two parents failed too.
- Fix: `zero-affinity-parent.patch` counts a child only if it has no parent besides the old row. The insertion of a parent already had that check.
- Rejected: Skipping the checks in `DROP TABLE` would have left `DELETE` wrong.
- Tests: `test_child_with_two_parents_goes_with_them` and `test_child_needs_one_of_its_two_parents`.
