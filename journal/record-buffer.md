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
