# Revocations succeeded and took nothing away

- Found by: an independent tester of clients and guards (a model).
- Symptom: `REVOKE SELECT (column)` from a user with a role succeeded once that user had any other revocation, and the column stayed readable. A `REVOKE` from a user without a role was forgotten when it got one.
  A former owner kept what a `GRANT` had also given it. `OWNER TO` a misspelled role gave the object to `admin`. `REVOKE TEMPORARY` was accepted and ignored.
- Cause: The column's check tested a flag of the user instead of the table's revocations. The others each stored less than the statement said.
- Fix: The check computes what the role still allows on that table. Every `REVOKE` is recorded. `OWNER TO` moves the old owner's grants, those on columns too, as PostgreSQL does. It gives 42704 for a missing role,
  unless `admin` owns the object: a dump must load without its users. `REVOKE TEMPORARY` gives 0A000. A revocation among one schema's default privileges no longer cancels the general defaults, as in PostgreSQL.
- Cost: None.
- Test: `tests/drivers/test_revocations.py`.
