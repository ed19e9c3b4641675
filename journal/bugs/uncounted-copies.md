# Copies within a statement were not charged

- Found by: an independent tester of limits (a model).
- Symptom: `concat` of one 10 MB parameter 100 times, 15,000 subqueries with `*`, or 20,000,000 `nextval` in a block took a node with a limit of 512 MiB to between 700 and 2,500 MiB.
- Cause: the working memory counted only SQLite's allocations, tokens and rows.
- Fix: copied arguments, the states of window aggregates, the columns that `*` stands for and a block's recorded draws count too. `ExecutionHost` gives the translator access to the budget.
- Cost: such statements get 54000.
- Test: `test_statement_past_its_working_memory` in `tests/cluster/test_memory_caches.py`.
