# Expensive steps ignored timeouts and cancellations

- Found by: independent testers of limits, of the storage layer and of the known bugs (a model).
- Symptom: one call of `instr`, 300 calls of `upper` on 6 MB, or `count(*)` of a large table ran for 12 to 24 s past `statement_timeout`, and then succeeded. Such reads also took every reader thread.
- Cause: interrupts were checked every 4,096 of SQLite's steps, whatever those cost, and never inside a step.
- Fix: SQLite reports progress every 32 steps, and a report leads to a check after 4,096 steps or 20 ms. `progress-in-long-steps.patch` adds reports after calls on large values, and inside `count(*)`, the clearing of a table, `instr`, `replace`, `trim`, `glob` and `json_patch`. `LIKE` and the conversion of an array's elements check too. A match of a regular expression is [limited instead](regular-expression-ignores-timeout.md).
- Cost: a read of the coarse clock every 32 steps.
- Test: `tests/cluster/test_interrupts.py`.
