# A view's cached columns made a migration irreproducible

- Found by: an independent tester of client histories (a model).
- Symptom: A batch dropped an index that a view named in `INDEXED BY`, read `information_schema.columns`, and committed. After a crash of all nodes, none could reproduce it.
- Cause: SQLite keeps a view's columns across `DROP INDEX` and `CREATE`. A connection that had used the view still listed them, and a new one failed.
- Fix: A command with a schema change starts on a new connection, which also covers anything else that SQLite derives from the schema.
- Cost: One more load of the schema for such a command. Every other statement's first token is read once more. Neither was measured.
- Test: `SchemaChangeDoesNotSeeCachedViewColumns` in `src/sql/connection_history_test.cc`.
