# Checkpoints and live copies

## Problem

A checkpoint must survive power loss, leave a valid SQLite file, and share a disk with the log. That disk does about 30,000 random writes or 1.9 GB a second,
so one random write costs as much as 15 sequential pages.

## Filling gaps

Short gaps between dirty pages are filled with unchanged cached pages. Fillers are journaled too, since a torn write would damage them. 1.6 million ledger commands,
four workers, a 600 MiB cache; one run each on a busy disk, so the counts are reliable and the times are not:

| longest filled gap | checkpoints | writes | MiB written | seconds in checkpoints |
| --- | --- | --- | --- | --- |
| 0 | 8 | 72,922 | 1,145 | 11.8 |
| 4 | 7 | 28,735 | 1,869 | 8.7 |
| 12 | 7 | 14,478 | 3,071 | 10.4 |

4 was chosen, and [later removed](burst-tail.md). Filling helps only while dirty pages are dense. With a 128 MiB cache over 700 MiB, a checkpoint of 50 MiB took about 4,800 writes and 0.6 s, and the driver
fell to 27,000 commands a second: with data far larger than memory, random writes are the limit.

## Other choices, not measured against their alternatives

- **The overwrite step reads the journal back** instead of the cache. That costs a sequential read. In return, recovery and every checkpoint run the same code, the journal is verified, and the
  checkpoint's snapshot is released before the slow step.
- **The freelist has one trunk page for each 1,000 page numbers.** Rewriting a packed list would cost 1 GB a checkpoint after dropping a 1 TB table. Start-up takes the free ranges from the manifest,
  and so follows no trunk chain. The cost is a manifest that grows with the number of free ranges.
- **A reader can meet a torn page** while a filler or page 1 is overwritten. It retries if a write was in progress, and reports corruption only otherwise. No lock is held over disk reads.

Removing the journal, the flushes, or the rewrite of a preceding trunk page each fails the checkpoint tests.

## Copying a live database

| option | verdict |
| --- | --- |
| filter pages by the checkpoint number in their trailer | every pass reads the whole file: 18 minutes for 2 TB |
| a table of the last checkpoint that wrote each extent | random writes touch nearly every extent, with the same result |
| a bitmap of pages still to send, one for each copy | chosen: 64 MB for 2 TB, and a pass reads only what changed |

The bitmap lives in memory, so a restart of the source starts the copy over. A restart of the target resumes it.

A repeated chunk is read again from the file, and may be newer than a last chunk that is already on its way. The target therefore rejects a manifest that is older than any page it has written.

## What delays the log's flushes

Local figures, with six nodes on one virtual disk. In a burst of 40,000 a second, the p99 of a log flush is 1.5 ms while only logs write, and 4 to 6 ms once checkpoints and compactions overlap.

Six threads that each flush 12 KiB every 1.2 ms, beside four writers of 64 MB/s; one run of 2 s each:

| background batch | flush p99, ms | the writer's CPU, µs a MB |
| --- | --- | --- |
| none | 0.8 | |
| 512 KiB, sequential | 2.6 | 465 |
| 128 KiB, sequential | 1.4 | 1,067 |
| 32 scattered writes of 16 KiB | 3.1 | 695 |
| 8 of them | 1.7 | 1,513 |
| 4 of them | 1.4 | 2,049 |

So a checkpoint that is on schedule writes 128 KiB at a time, and one that is behind 512 KiB as before.

| change | in a cluster | kept |
| --- | --- | --- |
| small batches, and filled gaps of one page instead of four | One run each, with 1 GiB of memory: the p99 of a flush was 3.0 to 6.0 ms a second instead of 2.9 to 7.2 in seconds 7 to 21, and equal over the whole run. A tenth fewer bytes; 0.5 µs more CPU a command. | the batches |
| zeros for a spare log segment at twice the log's rate, instead of 130 MB/s on all nodes at once | Three alternating runs: a commit p99 of 50, 46 and 25 ms instead of 81, 47 and 21. Those figures follow the steal, 1 to 9 CPUs, so **no gain is shown**. | yes |

## The replay after a restart

It is still bounded by 800,000 entries and the duration of a checkpoint, and not by 3 s. By calculation, 3 s needs a checkpoint every 3 s at 40,000 a second. Each rewrites the
same hot pages twice, which about doubles the bytes that delay the log's flushes. That was not built or measured.

## A deadline instead of a rate

A checkpoint wrote 64 MiB/s until 30% of the cache was dirty. The burst on 2 TB needs about 100, with the journal. With 16 GiB, checkpoints ran back to back for 27 to 33 s, asleep for over half of that.
With 64 GiB one fell 95 s behind, and a restart would have replayed 7 to 14 million entries, by calculation.

Now the writer keeps its progress at or above the largest of three fractions: of the cycle's time, of its entries, and of the room for dirty pages below half of the cache. It ends at 85% of each.

- Progress counts a byte of the database file as six of the journal. By bytes alone, the random writes would get half of the time, at twice the rate.
- The cycle is 10 s under load. The model gives 0.32 written pages a command at 30 s and 0.27 at 120 s, so longer cycles save little, whereas the replay grows in proportion.
- Earlier trials on 2 TB: no journal at all gained little, since the random writes remain. Emulated log-structured writes took the p99 from seconds to 4 to 17 ms with 1 GiB, as prefetch alone did. They need a 2 GB map and garbage collection, and end the ordinary SQLite file.
