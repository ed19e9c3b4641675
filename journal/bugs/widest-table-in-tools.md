# `verify` and `export` fail beside a table of 2,000 columns

- Found by: An independent tester of the limits (a model).
- Symptom: Both exit with "too many columns in result set". With 1,999 columns they succeed.
- Cause: They select the rowid too, which exceeds SQLite's limit of 2,000 result columns.
- Fix: SQLite is compiled with a limit of 2,001, which `sql::Connection` lowers to 2,000.
- Test: `tests/cluster/test_widest_table.py`.
