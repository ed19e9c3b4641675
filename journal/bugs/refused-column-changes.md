# Ordinary changes of columns were refused

- **Found by:** an independent tester of SQL (a model).
- **Symptom:** `ADD COLUMN` failed with `UNIQUE` and, on a table with rows, with `DEFAULT now()`, with a default and `REFERENCES`, or as `STORED`. So did
  `DROP COLUMN` of a column in a constraint, and `NULLS LAST` in an index.
- **Cause:** SQLite's `ALTER TABLE` computes no values and neither builds nor drops an index. Its indexes have one order of NULLs.
- **Fix:** `add-column-with-rows.patch` removes the test for an empty table. An `UPDATE` without triggers then fills the column, so the digest covers the
  values, and the new foreign key is checked. `constraint_change.cc` edits the table's stored text, and builds or drops only the indexes that differ.
  `NULLS FIRST` and `NULLS LAST` are erased from an index, because no result depends on them. An earlier release's log gets the earlier errors.
- **Second fix:** an independent tester of the fixes (a model) found that `changes()` counted these internal updates. It now gives 55000 after them.
- **Rejected:** copying the table, which would have to carry over rowids, sequences, the order of triggers and other tables' foreign keys. A named unique
  index in place of the constraint could be dropped alone, and its name could collide.
- **Cost:** a computed default writes every row in one command, whereas PostgreSQL stores a stable one once. Each changed row of any command tests one more
  flag. A primary key can still be neither added nor dropped.
- **Test:** `tests/drivers/agreement/added_and_dropped_columns.sql`, `tests/cluster/test_altered_columns.py` and `src/sql/schema/constraint_change_test.cc`.
