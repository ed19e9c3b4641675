# A password in DO entered the log in clear

- Found by: an independent tester of clients and guards (a model).
- Symptom: `DO $$ … IF NOT EXISTS (…) THEN CREATE ROLE … PASSWORD '…'` succeeded if the role existed, and every node logged its text. `pg_stat_activity` showed it too.
- Cause: Only the master refused such a password, and only when it ran that branch. A failed command is logged as well.
- Fix: The client's node refuses it with 0A000 before it records or submits the statement. It also searches the strings of `EXECUTE` and the bodies of functions, which fail anyway but were logged.
- Cost: That `DO` now fails also when the role exists. Logs and archives that have such a password keep it, so it must be changed.
- Test: `test_nested_password_enters_neither_the_log_nor_the_activity`.
