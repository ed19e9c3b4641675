# setval with cached blocks

A sequence is a counter in the record store that only grows: recovery and failover take the maximum. Nodes cache blocks of up to 65,536 values for their
interactive transactions. `setval` must make every cached block useless at once, and may move the sequence down.

| Option | Verdict |
| --- | --- |
| Raise the counter, and tell the nodes | Cannot move down. A node that misses the message hands out loaded keys. |
| An epoch in the record store, read at each draw | Adds a record read and a logged input to every insert. |
| **Point the sequence at a new counter, with an offset** | Chosen. |

The pointer is a row of an internal table, written as a schema change. Connections cache it as they cache users, and are replaced when their snapshot crosses
the change. Old blocks belong to a counter that nothing names any more. The record store, the block cache and the log format are unchanged.

The costs: `setval` is undone by a rollback, unlike in PostgreSQL, and each call leaves one unused counter behind.

PostgreSQL's name and the `ALWAYS` flag are further arguments in the column's default, so they follow a rename as they do there. Tables of 279b3df have
neither: their sequence's name is derived from the current names, and they accept explicit keys.
