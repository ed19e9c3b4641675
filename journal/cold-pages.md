# Reading cold pages

## Problem

With data ten times memory, a command of a user who has not been seen lately reads several pages from disk, on the master and again on every follower.
SQLite reads synchronously, in the middle of a statement. All figures are from a shared 32-core machine with a load average of 60 to 150, and one virtual disk.

## Threads against io_uring

The store blocks the worker, and its pool starts another. [cold_reads.cc](cold_reads.cc) compares that with the best case for io_uring, one thread that submits and completes
everything. 20,000 random direct reads of 4 KiB; two alternating runs.

| depth | method | reads a second | p50, µs | p99, µs | CPU, µs a read |
| --- | --- | --- | --- | --- | --- |
| 1 | threads | 22,040, 28,232 | 53, 44 | 172, 134 | 16.2, 14.3 |
| 1 | io_uring | 21,330, 28,807 | 53, 44 | 180, 129 | 17.1, 15.6 |
| 8 | threads | 82,514, 94,561 | 77, 62 | 380, 364 | 7.8, 9.4 |
| 8 | io_uring | 85,295, 98,181 | 83, 74 | 338, 270 | 5.4, 5.1 |
| 32 | threads | 112,289, 110,607 | 248, 343 | 869, 751 | 18.6, 20.0 |
| 32 | io_uring | 130,837, 122,235 | 215, 218 | 706, 894 | 3.6, 3.8 |

io_uring gains only at depth, where it completes reads in batches. `large` reads about one page a command, so 40,000 commands a second at 80 µs are a depth of 3. There it would save at most 4 µs
of a command's 60 or more, and SQLite would need a stack of its own for each waiting command, or would execute it again after each miss. Threads stay. io_uring was not built into the node.

## Page size

Nodes were built with `kPageBytes` changed in `storage/page.h`.

| | 4 KiB | 8 KiB |
| --- | --- | --- |
| in memory, 15,000 a second: master's CPU, µs a command (two runs) | 122, 125 | 128, 117 |
| the same, follower | 98, 101 | 104, 94 |
| `large`, 256 MiB, 4,000 a second, one run each at the same time: bytes written a command | 5,138 | 6,893 |
| bytes read a command | 3,097 | 4,467 |
| CPU, µs a command | 344 | 342 |
| commit p99, ms | 14.9 | 14.2 |

The disk alone does 110,000 to 120,000 random reads a second at depth 32 with 4, 8 and 16 KiB alike. I expected larger pages to cost CPU time in copies; at these rates that is lost in the noise.
The commit p99 of the in-memory runs was 53 and 60 ms with 4 KiB, and 20 and 25 ms with 8 KiB. Those runs did not alternate and the machine was saturated, so it is a lead to follow and no result.

4 KiB stays: 8 KiB moves 34 to 44% more bytes when the data is cold, and existing files have 4 KiB pages. It would double the largest database.

There is no end-to-end figure for 16 KiB. The first build corrupted pages, probably because a slab's annotations were rounded down to zero pages, which is fixed. A second build
stalled in its preload, and I did not find out why.

## Writes into holes stall reads

A checkpoint extended the file with `ftruncate` and wrote into the hole. I suspected ext4's inode lock, which a direct write takes exclusively when it allocates blocks. Four readers ran beside two
writers of 256 KiB; three alternating runs:

| the file grows by | reads a second | read p99, µs |
| --- | --- | --- |
| no writers | 25,144, 23,302, 29,837 | 1,324, 965, 544 |
| `ftruncate` | 20,575, 18,457, 21,861 | 1,580, 1,232, 970 |
| **`fallocate`** | 22,602, 26,002, 31,574 | 1,192, 706, 465 |

The first version reserved any growth, and the sparse-file test then asked for 3 TiB and briefly filled the disk. It now reserves at most 1 GiB.
