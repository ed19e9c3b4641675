# A subquery with an aggregate and a window function crashed the node

- Found by: an independent tester of queries (a model), by reading a patch. No release has the bug.
- Symptom: A query with a window function crashed its node with SIGSEGV if a subquery had another window function and an aggregate over an outer column.
- Cause: `aggregate-of-argument.patch` compared the name of each ephemeral table. The table that SQLite makes for a window function has no name, and the subquery's own rewrite resolves its aggregates again.
- Fix: The patch skips a table without a name.
- Cost: None.
- Test: `tests/drivers/agreement/nested_groups.sql`, and a check in the patch.
