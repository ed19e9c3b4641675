# Tools that had not been tried

Five frameworks and three outside suites passed, and the question was what the next application would meet. Each tool below ran a small script on PostgreSQL 18 and on a single node, and the two outputs were compared.
About 900 handwritten statements did the same.

| tool | first result | cause, and what changed |
| --- | --- | --- |
| Prisma's schema engine (WebAssembly build) | Every command failed. After that fix it saw tables without columns, and tried to add them. | `pg_get_functiondef` was missing. It finds tables by `reltype > 0`, which was 0. It now pushes, changes and pulls a schema. The build panics on PostgreSQL 18's `NOT NULL` constraints, so its output was read and not compared. |
| Doctrine DBAL 3.6 under Laravel 8 | It named every table `public.t`. | `SHOW search_path` kept the quotes of `"public"`. |
| MikroORM 6.6 | Each schema diff dropped and added the check of an enum. | It parses PostgreSQL's normal form `= ANY (ARRAY[…])`, which such a check now has. |
| Peewee | It gives a `JSONB` field a GIN index by default. | All index methods but SP-GiST are accepted. |
| Sequel 5.63 | `LOCK TABLE` was refused. | See below. |
| Pony | `INTERVAL DAY TO SECOND` was a syntax error. | Accepted. |
| connect-pg-simple | `WITH (OIDS=FALSE)` was refused. | Accepted. |
| DBD::Pg 3.16 | `statistics_info` failed. | `pg_index_column_has_property` was missing. |
| psql 18 | 16 of 62 backslash commands failed, `\dx+` and `\sf` among them. | `\dAo` and `\dO` still do. |
| Drizzle with drizzle-kit, node-pg-migrate, Slonik, Better Auth, psqlODBC, pandas | They worked. | |
| ADBC | It ran only after the fixes, and worked. | |
| Sqitch 1.3; pgcli's completion of functions | They still fail. | `DO` under a search path that does not begin with `public`; `regtype[]`. |

Npgsql, Postgrex, Flyway and Hibernate were not available. Their queries were written from memory, so they are not known to work. For them, `pg_type` names each type's send and receive functions,
`SET ROLE` takes the session's own user, and constraint errors have PostgreSQL's wording.

No handwritten query gave a wrong value. The wrong answers were all in the catalog, where a column without a source is 0 or NULL. Comparing every column of 20 catalog tables with PostgreSQL's found `reltype` again, and otherwise
only columns about storage, statistics and functions' arguments. That comparison should have come before the tools.

## Decisions

- **`LOCK TABLE` is a row lock on a key that stands for the table.** The four row modes conflict exactly as six of PostgreSQL's table modes do, so the lock service is unchanged. Stopping plain writes would cost every write a lookup,
  and serializable blocks do not need it. `ROW EXCLUSIVE` has no such mode, and is refused.
- **A GIN or GiST index is an empty partial index.** A B-tree of whole documents would serve none of their searches, and cost every write. Refusing them stopped migrations whose tables are small. The price is a scan where the user expects a search, which the manual says.
- **The wording of constraint errors changes when the message is sent.** Recorded results, and so digests, keep SQLite's. The key's values are still missing from the detail, since SQLite does not report them.
- **A write to a simple view is rewritten to its table,** with `EXISTS` on the view for its condition, so the view's text is never spliced into another scope. Renaming columns in the statement's text could capture names, and is refused.
  A wrong guess: `SET n = DEFAULT` would take the table's default. PostgreSQL assigns NULL, so it is refused.
- **SQLite's keywords are names where their neighbors allow no keyword,** as in `values = 1` and `t.set`. A table with such a name still needs quotes.
- **`session_replication_role = replica` stays refused,** although MikroORM's migrations set it by default. Accepting it would fire the triggers and cascades that it turns off.

## What remains

The most likely refusals are PL/pgSQL triggers, `citext`, range types, `TIMETZ`, `LISTEN`, `SELECT INTO`, `EXPLAIN ANALYZE`, named arguments of a user's function, and arrays of several dimensions.
A result column names no table, so DBD::Pg and psqlODBC cannot tell whether it is nullable.
