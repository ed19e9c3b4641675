# Why the benchmark of schema changes collapsed

With six nodes of 512 MiB on one disk, `quorate bench schema-changes` fell to 2,000 of 40,000 writes a second, and at 5,000 single seconds had a p99 of 4 s. [The runs](default-build-runs.md#schema-changes-did-not-finish) did not show why.

## Method

A script read the master's metrics and the disk's counters every few seconds. Another sampled the system call of each checkpoint and write-back thread, and told their sleeps apart by their length.

## Causes

| cause | evidence | state |
| --- | --- | --- |
| A checkpoint that had written all its pages slept for as long as the disk counted as congested. The journal's index took its progress above 1. | With the cache full and writes stopped for 2 to 5 s, the thread was in its pacing sleep for 66 to 77% of the samples. | Fixed. The run below has no such stall. |
| A scan read 8,000 pages a second. | See [scan-read-ahead.md](scan-read-ahead.md). | Fixed. |
| A validation took time quadratic in the rows of one user. SQLite ignores `NOT INDEXED` on a `WITHOUT ROWID` table, and chose a covering index that serves only the first column of a range. | 19 s of CPU time for 2.7 million rows, of which an index's whole build took 5 s. | Fixed: 36 s for 11 million rows beside the load, on another machine. |
| Memory that the page cache had lent counted as dirty. With a quarter lent, a checkpoint was always due, and with half, a large `COPY` always waited. | One overloaded node of 320 MiB wrote 4 to 9 checkpoints a second. | Fixed. Its gain was not measured alone. |
| The disk is full of work. | Below. | Open. |

Wrong guesses: the versions that an export keeps (at 20,000 a second, it left the p99 alone), checkpoints that wait for announced jobs (no sample), and slow flushes of manifests (under 5% of the samples).

## The run after these fixes

An idle machine with 32 AMD EPYC vCPUs and one disk, three nodes of 512 MiB, 2 GiB of receipts, seed 1, without link-time optimization; one run at each rate. The p99 is of all sites in single seconds, so its floor is about 45 ms.

| phase | at 40,000 a second | at 20,000 a second |
| --- | --- | --- |
| burst, 10 s | held; p99 65 to 104 ms | held; 45 to 76 ms |
| export | fell behind after 2 s, and to 2,000 to 28,000 a second; stopped after 28 s | held for its 25 s; 46 to 58 ms |
| index | | held for its 31 s; 47 to 65 ms during the scan, and up to 421 ms during the steps |
| foreign key | | held for its 36 s; 48 to 458 ms |
| column | | 0.1 s |
| unique index, with the site loss | | fell to 2,000 to 14,000 a second, and did not recover; the build ended after 185 s |

The second run checked the export and every receipt, but was stopped before its report, so their result is unknown.

- The disk gave 70,000 to 100,000 reads and 8,000 to 12,000 writes a second in all.
- At 40,000 a second, each node reads 14,000 pages a second and journals 12,000. Its journal, of four times the cache, is full after 15 s. Then the write-back sets the rate, and competes with the reads.
- Each further index adds about as many reads as the table has. At 20,000 a second, the journal reached its limit with the first index, and the second one filled the disk.
- Overload then sustains itself. Commands that wait or are refused no longer arrive together with the rest of their upload, and a command needs 3 to 4 reads instead of 0.3.
  Dirty pages fill 7/8 of the cache, and queues take up to 45% of it, so 10 to 25% of the reads are no longer predicted.

## What remains

- The column and the unique index add 17 to 27 ms to the p99 even [without a disk](default-build-runs.md#schema-changes-on-one-disk), and [more at 40,000 a second](../docs/performance.md#schema-changes-under-load). The cause was not examined. The column's phase has only one second, in which every worker compiles its statements again.
- **The goal is missed on one shared disk.** By these counts, 40,000 a second with both indexes needs about 50,000 operations a second for each node. It has not run with a disk for each node.
- A larger journal on small nodes would let more pages be superseded before their write-back. Its limit comes from the memory of its index, which the writes of a small table would not use up. Untried.
- Scans do not yield to commands that wait for the disk, and read up to 40,000 pages a second.
- Stopping writes earlier than at 7/8 of the cache would keep more clean pages for the prefetcher. Untried.
- A row copy still relies on `NOT INDEXED`. Only an index with all columns of the table could mislead it.
