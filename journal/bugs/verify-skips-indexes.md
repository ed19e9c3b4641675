# `verify` passed an inconsistent index if a virtual column failed

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With `cents / quantity` and a quantity of 0, a changed index entry was not reported.

**Cause.** SQLite's `integrity_check` evaluates each virtual column for a check of its type, and the error was discarded.

**Fix.** patches/sqlite/check-skips-virtual-type.patch omits that check, whose findings were ignored anyway. Any other failed expression gives a
warning that names the table.

**Test.** `test_verify_checks_the_indexes_of_a_table_whose_virtual_column_fails` in tests/backup/test_tool_faults.py.
