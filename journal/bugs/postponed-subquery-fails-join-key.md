# A postponed subquery made a join skip other rows with the same key

A join of three tables with a correlated subquery on the first lost rows: 331 instead of 571 in the test. No release had the bug.

Two optimizations of [the joins](../hash-joins.md) conflicted. One remembers the keys for which a run of adjacent inner loops gave no row, and skips that run for later rows with those keys.
The other postpones a correlated subquery until the unique lookups have passed, which can be in the middle of such a run. The subquery reads outer columns that are not in the key.
When it rejected the first row with a key, that key counted as failed.

A run now ends at a loop that has a postponed term, so the key's match is recorded before that term is tested. The later loops can begin a run of their own.

The property test had missed it, because its reference, `PRAGMA automatic_index = OFF`, has both optimizations too.
The regression tests are the last check of `patches/sqlite/join-tests-conditions-first.patch`, and
`test_subquery_that_rejects_a_row_keeps_other_rows_with_its_join_key` in `tests/drivers/test_join_indexes.py`.
