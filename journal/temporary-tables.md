# Temporary tables and the search path

Temporary tables were the largest cause of refusals in PostgreSQL's regression files, and a `search_path` with another schema was refused.

## Where a temporary table lives

| Option | Result |
| --- | --- |
| SQLite's `temp` database on the client's node | Rejected. `INSERT INTO t SELECT * FROM staged` runs on the master and on every follower, which lack the rows. |
| The same, and ship the rows with each command that reads them | Rejected. A write to the temporary table can read replicated ones, so it needs the master too. |
| An ordinary replicated table in a schema of the session | Chosen. Transactions, savepoints, failover and constraints need nothing new. |

The price: creating one is a schema change on all nodes, and its rows go through the log.

The session submits a `DROP SCHEMA` when it ends. A crashed node cannot, so the schema's name holds the node and the start of its process. The first temporary table of a later process drops those of earlier ones.
That is decided by names alone, so it is deterministic, and no timeout can drop the tables of a live session. The tables of a removed node stay until an administrator drops them.

## How the path reaches the executor

A field of `Statement` would have changed the log's format, and the key of every cache of descriptions, plans and prefetches. The path instead travels as a final comment of the text, and only if it is not the default.
`NameQualifier` then writes the schema before each name that needs one. So stored definitions, the fingerprints of request IDs and the translator see qualified names, and know of no path.

It finds the names by tokens, because the parser rewrites the statement before it has seen them all. A name that it missed would bind in `public`. A test gives three schemas the same tables, with columns named like the tables, and compares with PostgreSQL.

The position of an error behind a qualified name is too high by the length of the schema.
