# Privileges on tables

A `read_only` user could read password hashes, and a dump with `GRANT` did not load.

## Where to check

| Option | Result |
| --- | --- |
| SQLite's authorizer | Rejected. It reports the tables inside views, triggers and foreign keys too, names only the innermost view, takes a `WITH` query for one, and misses the source of `INSERT … SELECT *`. |
| At translation, with the user in the plan's key | Rejected. Every user would compile each statement again. |
| The resolver lists the relations that a statement names, and each execution checks that list | Chosen. That list is what PostgreSQL checks: a view is opaque to the resolver. |

A user who cannot lack a privilege costs one test of a flag for each statement. For the others, the result is cached by user and object until the next schema change.
Grants are properties of the object's catalog entry, by the user's OID. So they follow a rename, and a new user of a dropped name has none.

## A user without a role

`CREATE USER app` has always meant `read_write`, and programs rely on it. In PostgreSQL it means no privileges. With the old meaning, `GRANT SELECT ON t TO app` would succeed and restrict nothing.
No earlier program could run `GRANT`, so the first one that names such a user switches it to PostgreSQL's meaning. I first wanted `REVOKE` to subtract instead, but then
`REVOKE ALL ON t FROM app; GRANT SELECT ON t TO app` leaves every other table open. Now [the default is `none`](bugs/user-without-role-has-all-tables.md), and that rule remains only for stored users.

## Evidence

A test applies 60 random grants and revocations to both servers, and compares which of 28 statements each allows after every one.
