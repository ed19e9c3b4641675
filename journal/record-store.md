# Tuning the record store

The hashed memtable and the insert hints below have been replaced: see [record-buffer.md](record-buffer.md).

Every node writes up to 160,000 random request IDs a second from one thread, and the master looks each one up first.

The benchmark makes 40,000 applies, each with 80 new 45-byte keys (60-byte values), 10 job puts and 10 job deletes,
and looks every new key up before it. The store has 512 MiB. Figures are thread CPU time. Each row is one run, the
variants of a table ran at the same time, and the machine was busy, so compare only within a table.

## RocksDB's options

| variant | apply, µs a write | missing lookup, µs | background, µs an ID | MB written |
| --- | --- | --- | --- | --- |
| skip list of 42 MiB, universal compaction | 7.2 | 7.1 | 2.4 | 420 |
| sorted batches | 7.1 | 7.0 | 2.3 | 420 |
| sorted batches and insert hints | 7.0 | 7.2 | 2.3 | 420 |
| insert hints for jobs | 7.3 | 7.3 | 2.3 | 420 |
| memtable of 8 MiB | 5.2 | 8.9 | 3.2 | 641 |
| no compression | 7.5 | 7.3 | 2.0 | 611 |
| leveled compaction | 7.0 | 5.1 | 2.9 | 516 |

I expected 2 µs a write, and a gain from sorting. Both were wrong: 80 random keys share only the top levels of a skip
list of 300,000, and the rest are cache misses (`FindSpliceForLevel` alone was a third of the profile). At 7 µs one
thread cannot reach 160,000 a second.

## A hashed memtable

Request IDs need order only in the flush. RocksDB's hash memtable builds a skip list for that, and its vector memtable
sorts for each lookup, so `HashedMemtable` inserts into both and uses each for its strength. A representation written
from scratch could sort faster, but would need `LookupKey` and `Arena`, which are not in the public headers.

| variant (load average 39) | apply, µs a write | missing lookup, µs | background, µs an ID |
| --- | --- | --- | --- |
| skip list | 9.0 | 9.0 | 2.6 |
| **hashed** | 2.2 | 11.3 | 5.0 |
| hashed, no memtable Bloom filter | 1.7 | 11.6 | 4.9 |
| hashed, compaction at 4 sorted runs instead of 8 | 2.1 | 8.1 | 5.2 |

The apply thread is 4 times faster, and the sort adds 2.4 µs in the background. Lookups were slower in this run; I did
not find out whether that is the memtable or the load. The Bloom filter stayed, since it also covers the immutable
memtables. It went once the master had [its own filter](sustained-load.md#request-ids).

A lookup's cost follows the number of sorted runs. Fewer runs, or leveled compaction, make it cheaper and rewrite the
data more often as it grows. These runs stop at 3.2 million keys, too few to show that cost, so universal compaction with
8 runs was kept to protect the log's disk. Billions of keys were not measured.

## Two column families

In one column family, every job scan would seek in each sorted run of request IDs, and job tombstones would last until a
full compaction. Two need `atomic_flush`. Since that is all that keeps them consistent, each stores the applied index and
opening compares them. An export flushes both by name, instead of leaving the choice to the checkpoint while writes go on.

## A queue of jobs

Each flush holds deletions at the head of the queue and insertions at its tail, so it overlaps every pending job. The base level was 256 MiB, so each compaction rewrote the whole backlog.

The benchmark finishes and queues 4,000,000 jobs, with three writes each. Figures are µs of CPU time a job, one run each on a busy machine.

| variant | 1,000 pending: apply | background | 10,000,000 pending: apply | background |
| --- | --- | --- | --- | --- |
| before | 8.8 | 2.4 | 8.3 | 10.1 |
| base level of 8 MiB, files of 4 MiB | 9.3 | 2.9 | 9.1 | 6.1 |
| base level of 1 MiB, files of 8 MiB, levels 20 times larger | 8.6 | 4.0 | 8.3 | 17.7 |
| base level of 16 MiB, files of 4 MiB, insert hints for each 256 IDs | 3.8 | 2.1 | 3.0 | 3.9 |
| that, and files end between kinds and at gaps in the IDs | 3.8 | 2.2 | 2.7 | 3.0 |
| **the same with a base level and files of 8 MiB** | 3.5 | 1.7 | 2.8 | 2.7 |

Hints gained nothing in the first table, where request IDs took the time. After these runs, gaps were made to end only files of 64 KiB or more, so that sparse failed jobs do not get a file each.
