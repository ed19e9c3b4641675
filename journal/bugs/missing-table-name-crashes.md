# A table's definition without a name crashed the node

- Found by: An independent tester of schema changes (a model).
- Symptom: In a database with a domain, `ALTER TABLE (x), ALTER x TYPE INT` ended the node with SIGSEGV.
- Cause: The [parser of names](../parsed-names.md) skipped the missing name, and `run_with_base_types` read the first name of an empty list.
- Fix: That parser gives 42601 if `CREATE` or `ALTER` lacks its subject.
- Test: `tests/drivers/agreement/table_actions.sql`.
