# Domains, materialized views, currval and column privileges

All four are built from objects that exist already, so the executor, the direct path and the formats are unchanged.

## Domains

| option | why not, or why |
| --- | --- |
| A type that the resolver carries through expressions | Every signature and conversion would need it, although PostgreSQL itself reduces a domain to its base type in almost every expression. |
| Copy the base type and the constraints into each column | Chosen. The catalog records the column's domain, and hides the copied constraints. |

`CREATE TABLE` and `ALTER TABLE` with a domain are rewritten into statements with the base type and `ADD CONSTRAINT`, so existing rows are validated by the code for tables.
A cast to a domain is lowered to a cast to the base type with those checks.

## Materialized views

One is a table of its rows and a hidden view of its query. The table gives indexes and privileges. The view gives dependencies, renames and
`pg_get_viewdef`. `REFRESH` is a deletion and an insertion in one command, so readers see the old rows until it commits, with or without `CONCURRENTLY`.
SQLAlchemy's suite needed an override of its requirements until then, since the fixture of all its reflection tests creates one.

## currval and lastval

A write runs on other nodes, so a session's values must be an input of the command, and the values that it draws must be part of its result.
They are attached only to a statement that calls one of the two functions, so other commands are no larger.

## Column privileges

The resolver already lists each relation that a statement accesses. Each access now also has its columns, which are checked only if the user lacks the
privilege on the table. This work showed that `MERGE` required `TRUNCATE` by mistake.

## Applications that were tried

The PostgreSQL schemas in Debian's packages of FreeRADIUS, PowerDNS, MediaWiki, Bacula and Roundcube load without an error. Those of Icinga 2 and Zabbix
fail only at their PL/pgSQL functions and the triggers that call them. Only the schemas were loaded; the programs were not run.
