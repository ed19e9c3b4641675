# Temporary tables and the search path

Temporary tables were the largest cause of refusals in PostgreSQL's regression files, and a `search_path` with another schema was refused.

## Where a temporary table lives

| Option | Result |
| --- | --- |
| SQLite's `temp` database on the client's node | Rejected. `INSERT INTO t SELECT * FROM staged` runs on the master and on every follower, which lack the rows. |
| The same, and ship the rows with each command that reads them | Rejected. A write to the temporary table can read replicated ones, so it needs the master too. |
| An ordinary replicated table in a schema of the session | Chosen. Transactions, savepoints, failover and constraints need nothing new. |

The price: creating one is a schema change on all nodes, and its rows go through the log.

## Who drops them

At first the session submitted a `DROP SCHEMA` when it ended, and a node's first temporary table dropped those of its earlier processes. [Both failed](bugs/temporary-tables-outlast-sessions.md).

| Option | Result |
| --- | --- |
| The session retries | Rejected. It does not survive a stop, and a closed pool submits hundreds of schema changes at once. |
| A lease that the master expires | Rejected. A partition would take a live session's table, and its name would then mean the permanent table of that name. |
| A thread on each node drops the schemas of that node that no session uses | Chosen. The schema's name holds the node, so it needs no stored state. |
| The master does the same for former members | Built, and undone. A tester (a model) removed a node and added it again without a restart. Its session lived on without its table, and its `DELETE` emptied the permanent table of that name. A safe form needs the executor to know that a session's schema must exist. |

A name stays in use until its session's last write has an outcome. Otherwise the drop could pass a pipelined `DELETE FROM staged`, which would then empty the permanent table.
The tables of a member that stays down remain, since nothing tells it from one that is cut off.

## How the path reaches the executor

A field of `Statement` would have changed the log's format, and the key of every cache of descriptions, plans and prefetches. The path instead travels as a final comment of the text, and only if it is not the default.
`NameQualifier` then writes the schema before each name that needs one. So stored definitions, the fingerprints of request IDs and the translator see qualified names, and know of no path.

It finds the names by tokens, because the parser rewrites the statement before it has seen them all. A name that it missed would bind in `public`. A test gives three schemas the same tables, with columns named like the tables, and compares with PostgreSQL.

The position of an error behind a qualified name is too high by the length of the schema.
