# A view with a parenthesized join made every `RENAME` and `DROP COLUMN` fail

- Found by: an independent tester of the SQL layer (a model).
- Symptom: `ALTER TABLE` of any table gave "error in view". A correlated `WITH` query, tried as a relative, did the same for its outer columns.
- Cause: SQLite's rename resolves no name through a parenthesized join, and resolves a `WITH` query without its enclosing queries. Its authorizer also reports all columns of such a join as read, which would have refused to drop any.
- Fix: `parenthesized-join-columns.patch` and `rename-in-nested-with.patch`. They also cover stored views of earlier releases. The first attempt still reported all columns of a join inside another.
- Cost: None measured.
- Test: `tests/drivers/agreement/alterations.sql`, and `ParenthesizedJoinSurvivesRenames` in `src/sql/schema/dependents_test.cc`.
