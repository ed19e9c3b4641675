# A committed TRUNCATE could not be replayed

- Found by: two independent testers (models), of writes and of long operations.
- Symptom: A table had an index `WHERE state < 'paid'` on an enum. After its `TRUNCATE … RESTART IDENTITY` and a crash of all nodes, none could replay the log. The same statement gave 42704 after a restart,
  and so did `CREATE INDEX` and `REINDEX` in steps. `verify` skipped the indexes of such a table.
- Cause: Only the lookup of a table or an enum registered the enums' collations on a connection. Generated SQL that looked up neither succeeded or failed by what its executor had run before.
- Fix: SQLite's callback for a missing collation registers any enum's by its name, without a query. A comparison reads the current labels from the schema cache. `verify` registers them from the catalog.
- Logs of 0.4.0: They can hold both outcomes. The upgrade program has this fix, and if a digest differs, it executes the entry again on a new executor that lacks the collations, as 0.4.0's did.
- Search for others: With `QUORATE_FRESH_EXECUTORS=1`, a node replays each entry on a new executor, while the master keeps its own. All 52 files of `tests/drivers/agreement` ran that way as logged commands, each statement three times
  and in two time zones, without a difference. The state that a session, a thread or the process keeps between commands was read too: it is reset, or is a cache of a pure function.
- Cost: A comparison of two labels looks up the enum in a map.
- Tests: `tests/cluster/test_executor_history.py`; `test_truncate_that_needed_the_collation_of_an_enum_is_replayed` for the log and the archive of 0.4.0.
