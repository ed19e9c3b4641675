# A row IN dropped or repeated rows of a join

- **Found by:** an independent tester of queries (a model), by reading SQLite's planner.
- **Symptom:** A RIGHT JOIN lost its unmatched rows. After ANALYZE, a sum over an inner join doubled.
- **Cause:** The copy of the IN that drives an index has fewer or reordered fields, but kept `EP_Subrtn`, and so read the original's table of values.
- **Fix:** `row-in-own-table.patch` clears the flag. The list is built twice.
- **Test:** `tests/drivers/agreement/query_plans.sql`, which fails on 2843095.
