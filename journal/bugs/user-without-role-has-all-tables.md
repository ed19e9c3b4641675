# CREATE USER without a role could read and write every table

- Found by: the developers (models), who kept it for earlier programs; an independent review of the defaults (a model) called it a leak.
- Symptom: A script for PostgreSQL that creates a user and grants nothing, or grants only to its group, gave it all tables.
- Cause: The default role was `read_write` until a `GRANT` or `REVOKE` named the user.
- Fix: The default is `none`. Stored users keep their role, and the property that the first `GRANT` removes.
- Cost: A script that relies on the old default needs `ROLE read_write`.
- Test: `test_user_without_a_role_has_only_its_grants`.
