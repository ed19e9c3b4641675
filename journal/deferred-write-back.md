# Deferring the random writes of checkpoints

## Problem

The first run of `large` on six machines with 8 vCPUs fell to 26,000 entries a second, with the machines half idle. Their virtual disks have one queue. While a checkpoint overwrote pages in place, the mean read took
2 to 12 ms instead of 0.5, and that node fell behind.

| the slower disks, beside 25,000 random reads a second (fio) | result |
| --- | --- |
| random writes of 4 KiB | 13,000 to 18,000 a second |
| p99 of a read at a write depth of 1; 4; 16; 128 | 1; 4; 7; 30 ms |
| writes of 64 KiB | 100,000 to 150,000 pages a second |

A command needs 0.62 reads and writes 0.37 pages, so random writes capped these disks near 40,000 a second.

## Options

| option | verdict |
| --- | --- |
| smaller batches only | Lowers the latency, and leaves the cap. |
| fully log-structured pages | Not built. It needs a map of all pages (2 GB), garbage collection, and ends the SQLite file. |
| a journal that keeps several checkpoints, and is written back later | Chosen. It is log-structured for as long as a burst lasts. Only its own pages need a map, superseded ones are skipped, and the file is SQLite's again afterwards. |

| question | chosen | why |
| --- | --- | --- |
| How does the write-back yield? | It takes 15% of the time, measured around its own calls. | A busy disk lengthens the calls, so no threshold in milliseconds is needed. |
| A thread, or between a checkpoint's writes? | A thread. | A checkpoint is paced over 85% of the time. |
| One file, or one for each segment? | One, with first fit. | Asynchronous reads then need two rings, not hundreds. |
| A freed page that is reused? | It is journaled. | The write-back could otherwise replace it with its old contents, and [a file copy could keep them](bugs/live-copy-keeps-freed-pages.md). |
| A damaged page in the journal? | The damage moves to the database file. | It then fails only its page. An intact page of an earlier checkpoint is zeroed. |

A start no longer waits for the journal, and the cycle is 5 s instead of 10, which halves the replay.

## Results

On the six machines, the burst then held 40,000 a second for 450 s, with a mean read of 0.3 to 0.8 ms and 2,000 to 4,000 writes a second. That build also had the changes of [prefetch.md](prefetch.md) and faster execution,
and its hosts were faster, so it is not this change's gain alone.

Each change alone, by switches in one build without link-time optimization: one node and the generator on 10 CPUs of an otherwise idle machine, 2 TB, 11 s from a cold cache. Three alternating runs; the third had stolen CPUs.

| variant | at 40,000: p50 and p99 of the median second, ms | at 110,000 offered: thousands a second |
| --- | --- | --- |
| default | 4.1, 17; 4.2, 16; 6.1, 23 | 47, 44, 34 |
| write-back at once, unpaced | 6.4, 19; 8.6, 26; 30, 124 | **56, 55, 37** |
| checkpoints without pacing | 9.7, 27; 12, 32; 361, 420 | |

**Deferral did not raise the peak there, and lost in all three pairs.** That disk does 49,000 random writes a second, and the node is short of CPU time. The default always ran first. On another, busy host, five pairs in both orders gave, in thousands, 73 against 72,
22 against 59, 63 against 52, 61 against 60 and 61 against 59. The run with 22 was not profiled. I have no explanation for the loss. My guesses are the first touch of the virtual machine's memory, and that a slower checkpoint means fewer of them.

## A full disk

The run on six machines ended at 555 s with ENOSPC on all nodes, with a journal of 10.8 GB beside 10.9 GB of database. The limit counted the journal's file as usable space, and that file shrank only when it was nearly empty.
Now the limit is half of the free space and the live segments, and on a short disk an ended segment is deallocated. The ten minutes have not been run again.

## Open

- The share stayed below what the load needed (6,400 writes a second with the disk 55% busy), so a long load runs at the journal's limit. There a checkpoint waits for room, which lengthens the replay: one node's checkpoint was 19 s old.
- Ten minutes append about 20 GB. Disks with 24 GB free cannot show the burst without its write-back.

The switches for these timings are in [write_back_switches.patch](write_back_switches.patch), which applies to 744c10ed.
