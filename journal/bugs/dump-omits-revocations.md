# A dump omitted revocations

- Found by: independent testers of the operator's tools and of the known issues (models).
- Symptom: After `pg_dump | psql`, a `read_only` user read a table that had been revoked from it, and everybody could call new functions despite `ALTER DEFAULT PRIVILEGES REVOKE EXECUTE … FROM PUBLIC`. Privileges on types were missing too.
- Cause: `pg_dump` writes the difference between an object's initial and present ACL, and neither showed a role's privileges. `pg_default_acl` skipped an entry without grants, and `typacl` was always NULL.
- Fix: `pg_init_privs` lists what was revoked from a role as an initial privilege, so `pg_dump` writes the `REVOKE`. Listing roles in every ACL was rejected: each dump would grant every table to every such user.
  `pg_default_acl` has each entry that differs from the built-in defaults.
- Not fixed: `pg_dump` reads no initial privileges for default privileges or for the schema `public`, so it still omits those two revocations from a role.
- Cost: None.
- Test: `test_dump_carries_revocations`.
