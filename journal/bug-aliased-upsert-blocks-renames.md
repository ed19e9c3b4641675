# A trigger's upsert with a table alias blocks renames

Open. Found by an independent tester of the last fixes (a model). Release 2843095 has it too.

**Symptom.** While a trigger contains `INSERT INTO totals AS t … ON CONFLICT (id)`, `ALTER TABLE … RENAME` and `DROP COLUMN` fail even on unrelated tables, with 42000 "error in trigger …: no such column: t.id". The trigger itself works.

**Probable cause,** not confirmed in the source: the stored conflict target is qualified by the alias, which SQLite's rename check does not know.

**Fix.** None was attempted: the bug was found too late to test one.

**Test.** `test_aliased_upsert_allows_changes_of_other_tables` in tests/known_bugs/test_known_trigger_bugs.py, an expected failure.
