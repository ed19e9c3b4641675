# Schema changes in steps

`CREATE INDEX` was one command. It failed with 54000 once the index passed an eighth of memory, and below that it stopped the table's writers for its whole length.

## Where the statement commits

| option | verdict |
| --- | --- |
| The statement commits a marker, and the last step publishes the index, as `CONCURRENTLY` does in PostgreSQL | It cannot be part of a block, and migration tools wrap their statements in one. A request ID, a second action and a failure each need their own rules. |
| **The work is done ahead, hidden, and the unchanged statement takes it over** | Chosen. Blocks, savepoints, `DO`, several actions and request IDs needed no code in the executor. |

The statement runs until it reaches the expensive part (`claim_change`), so every check that needs no row comes first. It is then stopped with an error that describes the change. The session begins the change, waits, and
runs the transaction again. A failure is handed to the second run, which throws it as its own error, so a request ID records it.

- Only the master and the client's node look at the table's size. A follower claims a ready change or does the work, so the estimate need not be equal between layouts.
- A change's ID is a hash of its request. So a client whose node was in the lost site continues the build by sending the statement again.
- A change is leased like a load. A block may keep a ready one for as long as it likes.
- Other DDL never waits for a build, which could deadlock two blocks. Each change stores a description of what it relies on, and is undone if that differs after any statement.
- A driver first logs a random ID, and its steps carry that ID and a number. With numbers alone, a late step of the old master could take the place of the new master's, whose entries would be lost.

The price is that the change sees only the committed schema. The common exception is handled: a column that the transaction has added is replaced by its constant in the hidden index, which gives the same entries.

## The change and its own transaction

| defect | fix | rejected |
| --- | --- | --- |
| The second run of a transaction met the hidden index in its earlier writes, so a duplicate that it removed again gave 23505. | If a statement before the change's fails with a data error or a conflict, the session undoes the change, and the statement does the work itself. | Deferring the hidden index's check for its owner: it would not cover errors of expressions and checks. |
| After `ROLLBACK TO`, the hidden index was back, and refused the block's duplicates. | The block's next write undoes the change inside the transaction. | Undoing it at `ROLLBACK TO`: a repeated statement could then no longer take it over. |
| After an upgrade or a restore with other libraries, a repeated statement continued a build with the old keys, and the index missed rows. | The change's ID covers the libraries of the client's node, which the statement logs. | Undoing changes during the upgrade: nodes have different checkpoints, so their replays would differ. |

## Index builds

| option | verdict |
| --- | --- |
| Steps that scan a range of the table and insert its entries | 4.7 µs and two page accesses an entry, at random. |
| Each node builds alone, and an entry switches | Six scans, and different pages. |
| A fork, as for a large `COPY` | The table's writers would wait. |
| **The master sorts, and logs the entries; writers keep tombstones** | Chosen. |

Both hidden trees are ordinary indexes in `sqlite_schema`, and the patch changes only the bytecode that SQLite generates for them. So the direct path maintains them without knowing it, and prefetches their pages.

- The scan is SQLite's own code for an index key, so an entry equals a writer's for any expression, collation or missing column.
- A hidden unique index is checked last, and always aborts. Checked first, it would refuse `INSERT … ON CONFLICT DO NOTHING` of an existing row; obeying the clause, it would drop rows for an index that may be cancelled.
- The sorter compares 16 bytes of an order-preserving encoding, and whole records only on a tie. Its files have checksums, since a wrong entry would reach every node with matching digests.
- A step uses the direct path's cursor, and finds the next gap with two comparisons.
- The first scans took 50 ms or 1 MiB of entries from each snapshot. That restarts the read-ahead, and a scan bypasses the cache only after 4 MiB. They now take 500 ms.

## Tests

`IndexBuildTest` runs the real handler with a simulated driver: seeded writes on both execution paths between any two of its calls, repeated and early steps, and failovers. It compares every field with SQLite's own `REINDEX`.

Its first seed found a defect that the cluster tests had missed. A writer's deletion first searches for the entry, and SQLite lets an insertion reuse its cursor's last search. So `INSERT OR REPLACE` of a row
that was not yet in the index put the new entry at the old one's position. An insertion into a hidden index now always searches.

### Planted bugs

Fifteen bugs were planted, each behind a switch in one build, and `IndexBuildTest` ran with each. The cluster tests did not.

| bug | the test at first | now |
| --- | --- | --- |
| Steps ignore the tombstones. | fails | fails |
| The cursor of the tombstones does not advance within a step. | fails | fails |
| Steps do not check uniqueness. | fails | fails |
| Steps ignore `NULLS NOT DISTINCT`. | **passes** | fails |
| Steps always take NULLs for equal. | **passes** | fails |
| A new master compares only the first field with the last logged entry. | fails | fails |
| The scan loses a row between two snapshots. | fails | fails |
| A former master's steps apply. | fails | fails |
| A new master keeps the former one's step number. | fails | fails |
| The sorter does not order entries with equal prefixes. | fails | fails |
| The hidden index keeps `uniqNotNull`. | fails | fails |
| The hidden index obeys `OR IGNORE` and `OR REPLACE`. | **passes** | fails |
| Queries may use the hidden index. | **passes** | fails |
| The hidden index lacks its predicate. | does not end | does not end |
| An insertion reuses the last search. | fails | fails |

The test compared only the index with its table, so it could not see a wrong table or a wrong answer during the build. Now a reference table gets the same writes and queries.
The writes also copy a row and delete its original, and two unique indexes hold only NULLs.

## Measurements

[The run at full size](schema-changes-under-load.md) came later. These are single runs with three emulated sites of one node each, on 12 CPUs of a busy machine, with the data in memory (tmpfs) and no profile-guided build.
They are the seconds of each phase, and the progress lines' p99 over all sites, which the far site dominates. It was 46 to 47 ms in the plain burst.

| | 256 MiB, 1 GiB of receipts, 10,000 a second | p99 in every fifth second |
| --- | --- | --- |
| export | 17 s | 46 to 47 ms |
| index of 4.9 million entries | 12 s | 45 to 50 ms |
| foreign key | 10 s | 45 to 46 ms |
| unique index, until the site was lost | 9 s | 45 to 47 ms |

The scan takes most of a build: about 450,000 rows of 240 bytes a second on one thread, against about 900,000 inserted entries a second.

That run never ended. The driver waited until less than half of the cache was dirty, and the load kept the new master's cache of 52 MiB above that. Steps now only slow down.
A run with that correction and 0.6 GiB of receipts had right answers, a peak of 198 MiB, gaps of at most 147 ms, and 559 ms at the site loss. But each build added 42 to 110 ms to the worst site's p99, and the export, the
foreign key and the column nothing. A compilation shared the CPUs, and the cause was not examined; the full cache is the first suspect.
On the machine's shared disk, the same size at 15,000 a second fell to 2,500 a second before any schema change, and the cause was not examined.

## What remains

- The run at 40,000 a second, which [one disk cannot serve](schema-changes-under-load.md). Its indexes start with the user, so the sort is nearly in order; a random key is unmeasured.
- A parallel scan. At the rate above, 6.6 billion rows take 4 hours, and a failover repeats all of it.
- A column that the transaction has added counts only as a plain key, and not in an expression or a predicate.
- After `ROLLBACK TO` has undone `CREATE UNIQUE INDEX`, the hidden index [delays](bugs/unfinished-index-refuses-writes.md) other transactions' duplicates until the block ends. The block's commit repeats the statement, and would otherwise need a second build.
- A step logs the master's keys, so a node that [replays it later with another library](bugs/index-keys-of-another-library.md) cannot notice that it would compute others. Checking each entry would cost every node a read of its row.
