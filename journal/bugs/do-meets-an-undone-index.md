# A write in `DO` was refused by an index that its block had undone

- Found by: a tester (a model), who compared 850 random blocks with and without schema changes in steps.
- Symptom: After `ROLLBACK TO` had undone `CREATE UNIQUE INDEX` on a large table, a duplicate that `DO` wrote gave 23505.
- Cause: Only a top-level write, `CALL` or `COPY` undid the hidden index that `ROLLBACK TO` brings back.
- Fix: A write in `DO` undoes it too. A `DO` that only repeats the statement still takes the index over.
- Test: `test_do_writes_a_duplicate_after_its_block_has_undone_a_unique_index` failed before.
