# pgJDBC could not read or write `JSONB` as an object

- **Found by:** an independent tester of drivers (a model).
- **Symptom:** `getObject`, `getColumnType` and `setObject` failed for `JSONB`, as did `PGInterval` and `createArrayOf("VARCHAR", …)`.
- **Cause:** the driver looks such types up in `pg_type`, with `current_schemas`, subscripts and `regproc`.
- **Fix:** its queries are recognized by their first words, as those of psql and asyncpg are, and the parts about the search path are removed.
- **Test:** `checkTypeLookups` in `tests/drivers/JdbcChecks.java`, with pgJDBC 42.5.5.
