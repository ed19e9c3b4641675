# Identical pages

Each node chose its own page numbers, so two replicas had equal rows in different files. A damaged page could only be replaced by walking both b-trees, a catch-up
or a backup had to copy everything, and votes could not see a wrong index entry.

| option | verdict |
| --- | --- |
| Ship pages instead of commands | About four pages a command would fill the links. |
| A last-written index for each page | Useless between nodes whose numbers differ. |
| The master logs the numbers that each transaction reserved | Chosen. A prototype ran 128,000 entries with three failovers, and no page differed. |

The prototype also showed two traps. Without a check of each allocation against the node's own free pages, one failover corrupted all replicas alike, while their digests
matched. And two sizes of SQLite's cache made up to 22 of 2,690 pages differ, because a page from the freelist keeps its cached bytes. `allocated-page-is-zero.patch` ends that.

## What an entry holds

It lists every number that the transaction reserved, in order, and not only those that stay allocated: SQLite sorts siblings by number, and a freed overflow page's number
stays in unused bytes. A transaction that never used its freelist lists nothing. No field names the execution path, since that is a function of the command and the pages.

Digests do not compress, so the page hash is folded into the last four bytes of the existing eight. A hash for each batch would have been as cheap, but could not name the command to drop.

## Cost

A profile of the burst at 40,000 commands a second on three nodes, from its second 32 to 47, while the first verification ran, had 185,774 samples in the nodes. It had no link-time optimization, and 12 CPUs of a busy machine.

| part | share |
| --- | --- |
| xxHash in the executing threads, with the digests of rows and request IDs | 1.0% |
| the allocator, all sets of pages, the page numbers of entries, and the summaries | 0.2% |
| the threads of verification, with one comparison of the records | 0.8% |
| all | 2.0% |

A later profile of the burst, from about its second 32 on, had 0.8% of about 55,000 samples in the same symbols and in the hashing threads, which omits inlined code.

That is within the target of 3%. A profile misses what these parts cost others through the caches. The only comparison of two commits gave more, when the change was new: 5eb2331a and c9215e87 ran `quorate bench burst --seconds 12 --seed 1` in turn, five times each, on an idle 32-core machine without link-time optimization.

| | before | after |
| --- | --- | --- |
| CPU µs a command, summed over six nodes: median (range) | 279.3 (274.5 to 295.7) | 292.0 (287.0 to 298.8) |
| bytes a command between sites | 751 | 753 |

That is 4.5%, or 2.1 µs on each node. The ranges overlap only because of the first run. Hashing only the changed bytes of a page is the next thing to try.

The share looked smaller at a low rate, where the network dominates. A profile of `bench burst` on three nodes, at 3,000 commands a second on a busy machine, had 41,100 samples in the nodes. At most 410 were in the page hash and the allocator: 1.0%,
or 1.7 µs a command on each node. That includes the other uses of xxHash in the executing threads.

## Holds

A follower can install a page's reuse before its own collector has released that page, and a former master has free numbers in its threads' caches. Special cases for each
were error-prone, so the allocator counts holds: a reservation, the installed state and an unreleased free each hold a page. Only second holds take memory.

The same count serves long commands. After a conflict, the master announces a command before it knows how many pages the next attempt needs. So the task holds its numbers with a
margin of a quarter, and is announced again if it outgrows them.

## Other layouts

The first plan was that an upgrade draws one layout and the other nodes copy it before they serve. At 2 TB that is an outage of hours. It also loops when a library changes:
the node rebuilds its indexes, differs, copies a peer, and rebuilds again. So each batch carries its master's layout ID, and a node with another ID works as all nodes did before.
It draws a new ID for each such batch, so two nodes can never claim one layout for different pages. The copy then happens in the background, one node at a time.

Its cost: if such a node becomes master, the others lose their common layout, and all must copy. Rebuilding indexes through the log would remove the only routine cause.

## Free pages

Ranges took 64 bytes each across their copies, and dropping an index freed 2,073 pages in 2,047 ranges: 2.7 GB at 2 TB. A Roaring bitmap takes at most two bytes for each free page and one
bit for each page of the file, or 64 MB at 2 TB, in six copies during a checkpoint. It has no run containers in memory, because CRoaring leaves them fragmented at 16 bits a page.

The manifest holds [its differences from a base file](differential-sync.md#free-pages-in-the-manifest). A snapshot sends it in pieces of 1 MiB, since evenly scattered free pages would pass the limit of one message at 8 TiB.

SQLite works with page numbers past 2^31 once `DROP` compares them unsigned. An interactive block numbers its private pages from the top, so every block tests that.
