# What an upgrade does about data that a defect has written

Release 0.4.0 could store short records in a table that did not expect them, rows against a valid constraint, and wrong index entries. No mark in the data says which tables are affected.
An upgrade stops the whole cluster, so its work must not grow with 2 TB of rows.

| problem | options | chosen |
| --- | --- | --- |
| Short records follow a later default | rewrite the rows; scan for short records; mark every column as added | The mark. It takes one catalog update for each column, and reads no row. |
| Violated constraints | check everything; check for a limited time; check a limited number of rows; mark constraints `NOT VALID` | Up to 1,000,000 rows a table and 5,000,000 in all. A warning names each violation and each skipped table. |
| Wrong entries in plain indexes | `PRAGMA integrity_check`, which allocates a bit for each possible page; rebuild | The same tables' indexes are rebuilt. Expression and partial indexes are rebuilt at any size, as at each upgrade. |

A time limit would let nodes rebuild different indexes, and so diverge. Row counts are equal on all nodes. `NOT VALID` would change what the catalog and dumps show, for constraints that nearly always hold.

Five tables of 950,000 rows, each with two indexes, a foreign key and a check, and a skipped one of 1,250,000, took 35 s, of which 14.5 s were CPU time. The machine had a load of about 55 on 32 cores. It was one run.
Each skipped table costs a scan of its first million rows.

## Keeping identical pages

Any change of pages outside the log gave a node a random layout ID, after which every follower copied the whole database from the master. The marks would have caused that in every cluster.
At a release's upgrade, the new ID is now a hash of the earlier ID and of the written and freed pages. Equal IDs then still imply identical pages, and nodes that make other changes, as after an interruption, fall back to the copy.

## An index that cannot be rebuilt

It used to keep its entries, with a warning, so queries missed rows.

| option | verdict |
| --- | --- |
| Refuse to start | The rows can only be corrected with the earlier build, which may be gone. |
| Drop the index, or its uniqueness | New duplicates would be accepted. |
| Fill it with all rows, and leave it unique | SQLite stops at the first of equal keys. |
| Do that, and add a true term to its condition that no query has | Chosen. No plan uses the index, and it still refuses new duplicates. |

A checkpoint in the middle of a rebuild now records libraries that no build has. A return to the earlier build therefore rebuilds the indexes again.
