# TRUNCATE restarted sequences without a privilege, and the search path ignored USAGE

- Found by: an independent tester of clients and guards (a model).
- Symptom: A user with only `TRUNCATE` could add `RESTART IDENTITY`, so keys repeated. A name in a schema without `USAGE` gave 42501, where PostgreSQL goes on to the next schema of the path.
  `lastval()` needed no privilege on its sequence.
- Cause: None of these privileges was checked there.
- Fix: The restart needs the owner, or a role that could call `setval` anyway. The executor removes unusable schemas from the path before it qualifies names, so all nodes agree. Doing so in the front end was rejected: a lagging node would send a write to another table.
- Not changed: `nextval` in a trigger needs the caller's privilege, as in PostgreSQL. The manual had said that triggers need none. A function cannot tell that a trigger calls it without changes to SQLite and to the direct path.
- Cost: A restricted user's search path is parsed twice.
- Test: `test_only_the_owner_restarts_a_sequence`, `test_lastval_needs_a_privilege_on_its_sequence` and `test_search_path_skips_a_schema_without_usage`.
