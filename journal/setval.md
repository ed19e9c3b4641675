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

Each call leaves one unused counter behind.

## Rollbacks

The pointer is a row, so a rollback undid it, unlike in PostgreSQL.

| Option | Verdict |
| --- | --- |
| Refuse `setval` in a block | Breaks fixtures and restores that run in one transaction. |
| Fail the `ROLLBACK` | Refuses exactly the differing case, but test frameworks roll back after every fixture. |
| Commit each call at once, as its own command | The block's snapshot would not see it, and it could not name a sequence that the block created. |
| **Repeat the call after the rollback** | Chosen. `ROLLBACK TO` stores the same pointer again. `ROLLBACK` first commits `setval` of the last value drawn. |

The repeated call names the counter, not the sequence, because the block may have replaced the table by another of the same name.

Later fixes replaced this: see `bugs/setval-repeats-keys.md` and `bugs/setval-undone-by-error.md`.

PostgreSQL's name and the `ALWAYS` flag are further arguments in the column's default, so they follow a rename as they do there. Tables of 279b3df have
neither: their sequence's name is derived from the current names, and they accept explicit keys.
