# pgJDBC decoded a result with the types of other columns

- Found by: an independent tester of the fixes (a model).
- Symptom: pgJDBC prepared `INSERT … RETURNING amount WITH (request_id = ?)` while a migration had renamed its table, or for a retry from before the migration. Later requests committed, and returned 4653212373585231872 for 1250. One that was prepared before its table existed committed and threw `IllegalStateException`. The retry's case is also in 2843095.
- Cause: pgJDBC describes only the first portal of a named statement, and caches those columns. That description came from a former schema or a recorded result, or was NoData. The server compared results only with its own description of the statement.
- Fix: Each named statement keeps the columns that were last sent for it or its portals. An Execute without a Describe gets 0A000 before it runs if the statement's columns differ, so the driver prepares it again. Its result is checked against them too.
- Cost: For a named statement, one more lookup for each Bind, and a copy or a comparison of its columns for each Execute. Not measured.
- Test: `test_execution_is_refused_if_an_earlier_portal_had_other_columns` in `tests/cluster/test_extended_protocol.py`.
- Second fix: A tester of this fix (a model) made pgJDBC's fifth execution a retry across `ADD` or `DROP COLUMN`. The driver then sent a result format for each recorded column, so every later Bind got 08P01 before this check, and the driver never prepared again.
  Such a Bind now gets the same 0A000 (`checkRetryAcrossSchemaChange` in `tests/drivers/JdbcChecks.java`).
