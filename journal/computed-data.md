# A benchmark with 2 TB on a small disk

## Problem

The main job has 6.6 billion receipts. The largest stored run had 57 million, and hid half to three quarters of the reads: at 40,000 commands a second, a prototype counted these pages for 1,000 commands.

| by level from the leaf | 9 GB, 1 GiB | 2 TB, 16 GiB | 2 TB, 1 GiB |
| --- | --- | --- | --- |
| commands read `receipts` | 58, 41, 16 | 79, 51, 45, 19 | 105, 69, 69, 64, 44 |
| commands read the index; `accounts` | 49; 0 | 59, 34; 6 | 82, 62, 13; 48 |
| jobs read the index; `summary_cache` | 93; 2 | 160, 1; 37 | 258, 34, 5; 55, 36 |
| written: `receipts`; index; the other two | 262; 136; 36 | 199; 86; 83 | 361; 174; 171 |

The cost follows the distinct users a second, so the 10% of single receipts cause nearly all reads.

## Options

| option | verdict |
| --- | --- |
| a sparse file with the pages of the run's users | 41 GB for ten minutes, and the users must be known in advance |
| FUSE | adds context switches to each read |
| pages computed in the page store (the prototype) | The server would contain the benchmark. Its map of written pages was in memory, so no node could restart. |
| pages computed in a `FileSystem` | chosen |

The real file has a fixed number of slots, and a preloaded page takes the next one when it is first written. The list of their pages is in the same file, so one flush covers both.

At 56,000 users the prototype matched a preload through SQL: 0.26 and 0.26 reads, 0.43 and 0.44 written pages, 125 and 126 µs a command. Computing cost 3 to 13 µs a command.

A billion stored request IDs would take 56 GB and several minutes for each node. The computed ones have the generations that the merge policy leaves. Their filter pages repeat 64 real ones,
because an exact filter would take 8 s of hashing at each start, which a real node does not spend.

## The model against stored data

24,000 users (4 GB) with 512 MiB, at 15,000 commands a second for 15 s; one run each.

| | stored | computed |
| --- | --- | --- |
| pages read a command | 0.327 | 0.335 |
| bytes written a command | 3,203 | 3,532 |
| CPU µs a command | 170 | 165 |

The computed file writes each page of a run on its own, and cannot merge neighbors.

## The cost of computing

Computing pages was about 37% of the loader's time in a profile of a replay, mostly for the 140 entries of an index leaf. Cells are now written in place, and an index entry needs no division. In the next profile it was about 15%.
Stored data has no such cost, so this brings the figures nearer to it, and is no gain of the server.

## Disk space

A command takes 0.19 slots and 390 bytes of new pages, so ten minutes need about 13 and 9.5 GB. Storing a changed page as its difference from the computed one would save about half, by my estimate, and cost CPU time that the figures would
include. An overflow file in memory was chosen instead, with a real read or write for each access.
