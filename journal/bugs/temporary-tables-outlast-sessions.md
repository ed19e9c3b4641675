# Temporary tables outlasted their sessions, until none could be created

- Found by: independent testers of clients and of limits (models).
- Symptom: The tables stayed after a clean restart, a partition, a demotion of their user, or when 300 sessions ended together. After a crash with 2,500 of them, every `CREATE TEMPORARY TABLE` at that node timed out.
- Cause: A session submitted one `DROP SCHEMA`, as its user and at high priority, and ignored the outcome. What a crash had left was dropped inside the next creation, all or nothing.
- Fix: A thread on each node compares the stored schemas with the names in use, and drops the others as `admin`: 16 tables a command, one command at a time, at low priority, until none is left. See [the design](../temporary-tables.md#who-drops-them).
- Cost: The tables disappear shortly after the disconnection instead of with it. Each node reads the list of schemas at most once a second, and only after a schema change, or when a session with a schema ends.
- Test: `tests/cluster/test_temporary_tables.py`.
