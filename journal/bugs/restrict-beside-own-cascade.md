# With a trigger, `RESTRICT` refused to delete a tree that a cascade also reached

- Found by: a developer (a model), while correcting [the order of foreign keys](cascade-before-restrict.md).
- Symptom: A table referred to itself with `RESTRICT` and `CASCADE`, and had a `DELETE` trigger. Deleting all its rows gave 23001, unlike in PostgreSQL and 2843095.
- Cause: A statement with a trigger has no queue. Its cascade deleted a referring row first, and [only the statement's own deletions](restrict-for-each-row.md) cancel a violation.
- Failed attempt: Leaving that `RESTRICT` to SQLite's order let a newer cascade delete a protected row.
- Fix: `work-queue-for-restrict.patch` starts such a deletion with a dry run of the table's own keys in PostgreSQL's order. If that finds no violation, the `RESTRICT` is not checked again. Triggers and cascades keep their order, and a referring row that a trigger leaves gives 23503.
- Measured: Of 8,528 deletions on random schemas with triggers, 1,526 were refused although PostgreSQL 18 accepts them. Now 344 are, each from a table that another table refers to: between tables, SQLite's documented order still applies. That order also accepts 37 that PostgreSQL refuses; a false 23001 had stopped two of them.
- Cost: Two temporary tables, and one more search of each such key for each deleted row.
- Test: `test_restrict_allows_deleting_a_tree_beside_a_cascade_and_a_trigger`.
- Open: The dry run does not follow cascades between tables; that was not attempted. Expected to fail: `test_restrict_allows_separate_cascades_beside_a_trigger`.
