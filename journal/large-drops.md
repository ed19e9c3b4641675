# Dropping, truncating and analyzing large tables

SQLite frees a tree by reading all of it in one statement, and `TRUNCATE` was a `DELETE` of each row. At 2 TB that is hours, in which the table's writers wait, and a large one failed at the limit on changed pages.

## Detaching a tree

| option | verdict |
| --- | --- |
| Give the table a new, empty root in `sqlite_schema` | Needs no patch. But a load remembers root page numbers, and `TRUNCATE` followed by `COPY` in one block would free the old root twice. |
| A hook in SQLite's `clearDatabasePage` | It covers every path, but the hook cannot write the row that remembers the tree. A path that forgot to would leak it. |
| Copy the root to a new page, and clear it in place | Chosen. The statement then runs as before, on empty trees. It is an ordinary write of two pages, so savepoints and conflicts work. |

The size is counted inside SQLite too, since its cache may hold newer pages than the transaction's overlay. Up to 256 pages nothing changes, so a test suite's `TRUNCATE` stays a plain write.
Nodes of different layouts can disagree for a table at exactly that size. One then diverges, and takes the snapshot that it needs anyway.

## Freeing

Only a leaf tells whether it has overflow pages, so every page is read. A row of the garbage table holds the path to the next page, which is under 100 bytes, and each step frees 256 pages in post-order.
A step reads the path again, so the scan detector sees the parent, reads ahead, and keeps the leaves from displacing the cache.

That was not enough. On three nodes at 15,000 commands a second and a busy disk, `DROP TABLE` of 817 MB took 19 ms and `ANALYZE` 158 ms, but the p99 of all sites rose from 47 ms to between 60 and 119 ms for the 42 s of the freeing.
A follower installs in order, so each step's reads delay its votes. Each step now starts loading the pages of the next three. A run with 511 MB then took 10.3 s, with a p99 of 47 to 62 ms.

The plan was that the master walks and logs the page numbers. That would spare the followers the reads, but a node of another layout could not use the numbers, and a wrong list would corrupt all nodes alike.

A page that was damaged on every node used to stop the freeing there, and that of all later garbage, although dropping the table is the natural answer to such damage. Each step now lists the pages that the master has failed to repair,
and the walk frees those without reading them. Only their children or overflow pages are lost. On a node of another layout the numbers mean other pages, which can only leak space too.
Moving the tree to the end of the queue was rejected: the damage would stay in use, and keep failing every backup.

## ANALYZE

SQLite's `analysis_limit` reads only the first keys, and still counts the whole tree for a table without an index. So large tables are sampled by evenly spaced leaves, as `pg_relation_size` does.
The share of neighbors that differ gives the number of distinct keys. My first version took leaves at a fixed stride, and compared keys only within a leaf. It gave 897 rows a value for a true 200. A tree's shape can differ between layouts, and statistics decide the order of rows, so the master logs its estimates, and followers read no page.
