# Request IDs in generations

## Problem

Request IDs were a column family of RocksDB. Three things were wrong at billions of IDs.

- Each flush sorted its keys as strings, built a memtable and a table, and compactions then rewrote whole records. A prototype of append-only segments took a follower's `record_flush` and RocksDB threads from 2.3 to 0.6 µs a command, and a flush from 250 ms to 50. Those flushes started 40 to 98% of the slowest commands. The prototype had no recovery, checksums, export, retention or merging, and a lookup probed every segment.
- RocksDB's filters went through its block cache, and only the master read them. A new master was cold, and built its own filter by reading every key: 58 GB for a billion.
- Retention rewrote all records to drop the expired ones.

## Design

[log-format.md](../docs/log-format.md#request-ids) has the format. These were the choices.

| question | chosen | rejected |
| --- | --- | --- |
| What does a merge rewrite? | The index, 16 bytes an ID. Record files stay in log order, and are only concatenated, without decompression, until they have 256 MiB. | Records sorted by hash: each level would decompress and compress them again. Never concatenating: 2,880 files a day, and each checkpoint links all of them. |
| How is an index page found? | By interpolation: the hash selects the page, pages are 90% full, and an overflow goes on in the next. No memory. | Fence keys in memory grow with the data: 160 MB at 6.6 billion. |
| One filter or one for each generation? | One for each. | With one in all, each false positive must read every generation's index, so nothing is gained. |
| How does a filter fit any memory limit? | It is stored with 16 lanes, each of which halves the false positives, and a node loads the first few. Small generations get more lanes, since theirs are cheap. | Folding a Bloom filter keeps its number of probes, and is useless at 4 bits a key. A ribbon filter is 30% smaller, but cannot be cut down or built in a stream. |
| How does a merge replace a filter of 2 GB without holding two? | Filters are inverted in memory, so a page that is not loaded yet, or has been released with `madvise`, passes every hash. A lookup asks the new filter and the old ones, and the old ones shrink as the new one grows. | A boundary between old and new: a reader that is preempted after reading it would see released memory, and miss an ID. |
| How do snapshots see the right IDs? | Each record has its log index. | One generation for each open snapshot, as RocksDB's bases have. |
| Where is the list of files? | In RocksDB, beside the applied index. RocksDB no longer flushes by itself, so both always agree. | A manifest file can be ahead of RocksDB after a crash. |
| What about stores of version 1? | Background conversion, with lookups in both. | Conversion at the start takes minutes, and one damaged block would stop a node that could otherwise run. |

Generations are not cut at the same log indexes on all nodes. That would let a snapshot reuse the receiver's files, but a whole quorum would flush at once.

IDs that are not version 7 still keep their results for ever. Shrinking them to a hash would need 96 bits of it, and would turn a late retry's result into 22023.

An ID from the far future must not keep its file. So a file is due at the end of the range that its earliest and median times suggest, and what has not expired by then moves to a new generation.

## Committed jobs

`job_state` must tell a committed job from an unknown one for ever, and that took a key of about 5 bytes for each. Expiry would change its answer. Job IDs are nearly consecutive,
so RocksDB now holds bitmaps, which its compression shrinks further. A flush reads and rewrites the one or two that it touches, so no merge operator is needed.

## The gain alone

A switch sent the request IDs to RocksDB again, without its former filter in memory. One node and the generator on 10 CPUs, empty tables, 100,000 commands a second offered for 9 s; three alternating runs, of which the third had stolen CPUs.

| | thousands a second | CPU µs a command |
| --- | --- | --- |
| generations | 102, 102, 106 (with a backlog) | 73, 67, 76 |
| RocksDB | 77, 82, 102 | 97, 87, 69 |

## What still grows

By reading every writer of records: a pending job and its unique key are deleted when the job ends. A committed job keeps under one bit, for `job_state`. A failed job stays until its user retries or deletes it.
A request ID stays unless it can expire. The other records have one key for each sequence or dropped table.
