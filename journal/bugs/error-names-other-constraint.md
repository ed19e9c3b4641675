# An error named another constraint than PostgreSQL's, or none

- **Found by:** an independent tester of drivers (a model).
- **Symptom:** a repeated row in `(id PRIMARY KEY, email UNIQUE)` violated `members_email_key` instead of `members_pkey`. 23503 had no constraint name if the
  statement could have violated two foreign keys, or if it came at `COMMIT`. As a relative, the generated names of `CHECK`s differed and could repeat.
- **Cause:** SQLite checks the newest index first, and keeps one count of violations for all foreign keys.
- **Fix:** `violated-key.patch` checks indexes and a table's foreign keys in PostgreSQL's order, counts violations for each key too, and puts the key's columns
  in the message. The catalog generates names by PostgreSQL's rule.
- **Second fix:** an independent tester of the fixes (a model) found two regressions. A `RAISE` whose message began like that of a foreign key gave 23001, so
  `RESTRICT` now has its own error code. The replay of an earlier release's log recorded the new names, so it keeps the earlier order and names. The tester
  also found three gaps, now closed: partial indexes with equal columns, the order of keys from several tables, and the case of names in 23502.
- **Third fix:** another such tester found that a replay still recorded the new message and name for indexes with equal columns. It keeps the earlier ones.
- **Limits:** with a conflict clause of SQLite, the order of indexes decides the result, so it stays. A rollback restores only the total of deferred violations,
  so an older one is then reported without a name. `docs/clients.md` lists the other differences.
- **Cost:** a string comparison for each row that a foreign key counts, as in a cascade. An insert whose parent exists counts none. Not measured.
- **Test:** `tests/drivers/test_constraint_names.py`, `src/sql/executor_test.cc`, and the patch's checks.
