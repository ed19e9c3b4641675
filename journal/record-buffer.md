# A write buffer in front of the record store

## Problem

On a follower at 24,000 commands a second, the apply thread took 8 µs a command, the log thread 7 and the heap reserve 4, before RocksDB's flushes and compactions.
A record passed through four layers: the queue of unapplied entries, the master's overlay, a copy for the apply, and a memtable. Two threads touched each layer,
and a cache line from another core costs 300 to 450 ns here.

## Budget

For a follower at 40,000 commands a second, in batches of 80.

| part | work | µs a command |
| --- | --- | --- |
| install | one copy, one hash insertion, no allocation | 0.3 |
| apply | one wake-up a batch, no work for a record | 0.5, and the pages' versions |
| flush | sort, RocksDB's memtable in key order, one table | 1.5 |
| compaction | one rewrite for each eightfold growth | 1 |
| log | one wake-up, write and flush a batch | 1.5 |
| checkpoint and heap growth | | 1.2 |

## Options

| option | verdict |
| --- | --- |
| a faster memtable for request IDs | Leaves the four layers, the skip list for jobs and RocksDB's cost for each apply. |
| segment files with a hash index (0.13 µs in the prototype) | A second store, with its own recovery, retention, snapshots, backups and upgrade. |
| sorted tables, ingested whole | `SstFileWriter` writes no blob files, which keep large values out of blocks. Large values would need a second path, atomic with the first. |
| **one multi-version buffer, written to RocksDB as one sorted batch** | No file format changes. Replaces the queue, the overlay, the job cache and the custom memtable. |

## Design

- **An entry's writes are copied once**, at installation, into a segment with a hash index. A commit moves one index. A discard pops writes.
- **Only a scan sorts**, and only the kind that it reads. So followers keep no order at all.
- **A flush is one atomic batch.** Many small batches would need less memory, but RocksDB flushes by itself after an error and before a manual compaction, and would keep half an index.
- **A snapshot pins no segment.** A flush stops at the index of each open snapshot, and gives it a RocksDB snapshot. Otherwise idle blocks could hold any amount of memory.
- **Counters are ordinary records** of the entry that changed them, so an apply reads nothing.
- **The last stored segment stays**, and replaces the job cache. A job from an older backlog now costs the master a lookup in RocksDB. That cost was not measured.

## Results

All figures are local, on one 32-core machine.

`quorate bench burst --rate 24000 --seconds 11`, three alternating runs against 279b3df, with 0.8 to 6.1 CPUs stolen. Every answer was right. The new binary, 3ba5bc9, also has other
speed work, which changes the number of batches. CPU µs a command, by thread; the mean of five followers:

| thread | 279b3df | now |
| --- | --- | --- |
| apply | 6.65, 7.94, 7.53 | 1.98, 1.97, 1.83 |
| flushes of records | 0, 0.58, 0.87; most followers had not flushed yet | 1.65, 2.03, 1.48 |
| log | 3.57, 4.11, 4.15 | 4.34, 4.51, 4.39 |
| heap reserve | 2.88, 0.45, 3.32 | 2.55, 2.83, 2.32 |
| memory guard | 0.37, 0.41, 0.52 | 0.04 or less |
| the master's apply | 7.51, 9.24, 8.87 | 2.24, 2.37, 2.21 |
| the master's job scheduler | 1.70, 2.03, 2.15 | 0.91, 0.55, 0.51 |

**The budget of 6 µs is missed.** One run of 34 s at 40,000 a second, on a follower:

| thread | µs | what remains |
| --- | --- | --- |
| log | 2.9 | About 150 µs for each of 800 flushes a second, four fifths in the kernel. A bare loop of `pwrite` and `fdatasync` takes 90 to 150 µs, and `RWF_DSYNC` no less. Only fewer batches help. |
| heap reserve | 2.0 | 78% is the kernel's zeroing of new memory while the page cache grows. It should end once the cache is full. |
| apply | 1.9 | Half is the collection of page versions, and a quarter the wake-up. Records are under 3%. |
| record flush; RocksDB's flush; compactions | 1.4; 0.8; 0.9 | Half of the first is RocksDB's skip list, even in key order. |
| checkpoint; spare log segments | 0.7; 0.2 | |
| total | 10.8 | |

The store alone, with 12 million request IDs at 320,000 a second and a load average of 60, one run each. µs an ID:

| variant | write | absent lookup | flush | compaction | bytes written |
| --- | --- | --- | --- | --- | --- |
| 279b3df, without its overlay | 0.82 | 0.21 | 2.48 | 1.69 | 156 |
| the buffer; merge 4 of 8 runs | 0.18 | 0.75 | 2.08 | 1.49 | 131 |
| **6 of 12, and never for the size alone** | 0.19 | 0.87 | 1.99 | 1.10 | 107 |
| 8 of 16 | 0.15 | 0.72 | 1.99 | 1.04 | 103 |
| 8 of 16, no compression | 0.16 | 0.73 | 1.90 | 1.02 | 143 |

I had expected a flush of 1.5 µs, and a lookup of one cache miss. Half of a lookup was false matches in hash tables that were up to 87% full. They are now half as full; that was not timed.

## Not built

- Ingesting sorted tables for batches without large values would save about 1.2 µs, by the profile. Segment files for request IDs would save about 2.5.
- The last file of committed jobs is rewritten by each compaction until it has 8 MiB, which is millions of records. By reading, that costs more in runs of many minutes.
