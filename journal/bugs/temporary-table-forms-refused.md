# Three forms of CREATE TEMPORARY TABLE failed

- Found by: an independent tester of clients and guards (a model).
- Symptom: A session's first `CREATE TEMPORARY TABLE … AS` with a parameter gave 3F000. With `LIKE … INCLUDING ALL` or a domain, the role `read_write` got 42501.
- Cause: The description needed the schema, which only the execution creates. The other two run `ALTER TABLE` for their constraints, which was checked as if the user had sent it.
- Fix: The resolver does not look a temporary schema up. The statements that complete a table need no role of their own.
- Cost: None.
- Test: `test_first_temporary_table_takes_parameters` and `test_ordinary_user_creates_a_table_with_derived_constraints`.
