# Large loads

A `COPY FROM` was one command: held in memory, limited to the size of a log entry, and run by one worker while every later commit waited. It must instead reach the log in bounded entries, become visible at one index, and leave identical pages on all nodes.

## Where the rows wait

| option | verdict |
| --- | --- |
| Log the data in parts, and run one command that spills its pages | Followers apply in order, so all commits stop for the length of the load. |
| Insert into the real trees, and hide the rows by a filter | Every query, index and the direct path must know the filter. An abort deletes row by row. |
| Insert into the real trees, and give others the old pages through a map | A lookup for every page that the main workload reads, and the map is state outside the file. |
| A shadow table, to which other writers also write | It begins with a copy of the table. Triggers, foreign keys and error messages need the real name. |
| **Copy-on-write forks of the b-trees, and a swap of root pages** | Chosen. It costs what the load touches, and others pay nothing. |

A step puts the fork's root at the original's page number, in its own overlay. So the ordinary insert runs, with its constraints, triggers and indexes. Before the step commits, each page that it wrote and
that the original still uses gets a new number, and so do its ancestors (`storage/pages/tree_fork`). All state is in tables of the database, so checkpoints, snapshots, backups and failovers need no code of their own.

- `quorate_internal_loads` has each load's definition and locks.
- `quorate_internal_load_<id>` has its progress, the roots of its forks, and two sets of pages: those that only the forks use, and those that only the originals use.
- Publication and abort each move one of these sets to `quorate_internal_garbage`, whose pages are then freed in steps. So neither takes time in proportion to the data.

## Steps

- The client's node parses the data. The other nodes replay typed rows, and parsing overlaps the inserts.
- The data is first written to a temporary file. Overlap with the transfer would be faster on a slow network, but a client that stalls would then hold the table's lock.
- A step is sized to take 4 ms. Steps are numbered, and a repeated one does nothing, so the node sends them again after a failover, and the load goes on.
- The step that publishes stands for the `COPY` in its transaction. So blocks, savepoints and request IDs work as for any statement.
- The client's node renews its loads every 2 s. The master aborts one that has been silent for 10 s.

## Other writers

The original must not change while a fork shares its pages. So other writers of the table wait on the master, without a worker, as do those that could remove a parent key. Readers never wait.
PostgreSQL lets them write. That would need copy-on-write in both directions, and a log of their changes that the load applies before it publishes, failing on a duplicate key.

A waiting commit keeps its row locks, which the load's block may need. The lock table does not know whose load a write waits for, so it fails any loader that waits for such a write, directly or not.
Rejected: a lock in that table for each load. Locks end with the master, and a load must outlast it.

`ROLLBACK TO` brings back the row of a load that the block has published, and with it the load's locks, which then stopped the block's own commit. So it also aborts that load, inside the transaction.

## Measurements

Two million rows, 165 MB as CSV, through `psql` on 12 CPUs of a busy machine; one run each, so only large differences count. Quorate had three nodes on loopback. PostgreSQL 18 had two standbys, one of them synchronous.

| `COPY FROM` | Quorate | PostgreSQL |
| --- | --- | --- |
| CSV, with a primary key | 2.5 s | 4.6 s |
| binary | 2.9 s | 4.0 s |
| CSV, with a second index of random keys | 9.6 s | 15.7 s |
| 1,000 rows of CSV, with the login | 25 ms | 26 ms |

With emulated sites, another client's commits took 20 ms at the median and at most 33 ms during the first of these loads, against 12 and 16 ms during an export.

One node with a `memory_limit` of 512 MiB loaded 2.2 GB in 14 s and exported it in 17 s, with a peak of 338 MiB.
The tests found two planted bugs: a fork that forgets the pages that it replaces, and a checkpoint that does not spill the pages that it frees.

## CSV input

Of 70 variants of a CSV file, as spreadsheets and people write them, none was misread. 30 were refused with the line and the cause, such as an empty line, another delimiter or `1,100`.

## What remains

- Concurrent writers of the loaded table, as above.
- A large `COPY` into a table that its own block has created, altered or written, other than emptied. It runs as one command if that fits. [A replay under the load's locks](bugs/load-misses-its-blocks-ddl.md) finds these cases.
- Deferred unique keys are checked at each step. [Foreign keys](bugs/load-checks-deferred-keys-early.md) may wait for `COMMIT`.
- No load above 2.2 GB has run, and none beside the burst.
