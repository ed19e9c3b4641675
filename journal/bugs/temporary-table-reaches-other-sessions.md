# Other sessions could read and write a temporary table

- Found by: the developers (models), who had documented it; independent testers of the known issues and of clients (models) showed it.
- Symptom: `SELECT * FROM pg_temp_….salaries` worked for any user with a role. Any user could create `pg_temp_.x`, which no session dropped, and analyze any table with `ANALYZE temporary (id), other`.
- Cause: A temporary table was protected only by its owner's privileges, which users with a role skip. The check of `ANALYZE` searched its tokens for names.
- Fix: Each resolved access to a temporary object must be to the schema that the statement's search path carries. A client could write that comment itself, so the front end then appends its own. `ANALYZE` checks the tables that it has resolved.
- Cost: One comparison of a prefix for each table and column access of a statement.
- Test: `test_other_session_of_the_same_user_cannot_reach_a_table` and `test_ordinary_user_analyzes_only_its_temporary_tables`.
