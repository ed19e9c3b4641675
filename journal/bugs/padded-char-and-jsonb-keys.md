# Imported and upgraded `CHAR`, `JSONB` and `STRING` keys were not found, and not unique

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `code = 'AB   '` missed its row, and the same key could be inserted again. So with `'{"min":1}'`, and with `'1042'` in a column of type
`STRING`.

**Cause.** Writes and comparisons strip a `CHAR`, but stored values and defaults kept their spaces. Old and imported `JSONB` columns had no collation.
The import erased an unknown type name, and with it the affinity under which the file had stored 1042.

**Fix.** The import converts values as a write does, declares `NUMERIC`, floating-point and `JSONB` columns as `CREATE TABLE` does, and keeps the
affinity under the name `ANY`. An upgrade from either release strips `CHAR` values and defaults, and adds the collation. If primary keys would become
equal, it leaves them and warns. Columns that are already stored keep their 15 digits and their sign of zero: changing that rewrites whole tables.

**Cost.** An upgrade scans each table with a `CHAR` column.

**Test.** tests/backup/test_imported_keys.py, and the tests of `CHAR` and `JSONB` in tests/upgrade/test_definitions.py.
