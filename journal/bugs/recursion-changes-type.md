# A recursive query that multiplied an integer by a decimal ended after one row

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** An upgraded or imported view, or a query that started from `ifnull(cents, 0)`, gave 1 row instead of 7.

**Cause.** The check of a recursion's types skipped loosely typed columns. The union made the column exact text, which the recursive term compared as
an integer.

**Fix.** Such a query gets 42804. An upgraded or imported definition is translated again with SQLite's rules for that column. Converting only the
recursive term's result was rejected: the term would still divide as an integer.

**Test.** `test_recursion_may_turn_an_integer_into_a_fraction` in tests/upgrade/test_definitions.py, and the last test of
tests/backup/test_imported_keys.py.
