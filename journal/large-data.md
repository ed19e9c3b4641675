# Data larger than memory

All runs are single ones on a shared 32-core machine with a load average of 60 to 200 and one disk. Sizes and byte counts are reliable; times are upper bounds.

## The operating system's page cache

Pages, the double-write journal and the log use direct I/O. RocksDB writes directly and reads through the kernel's cache. Direct reads were not built: filters that overflow the block cache
would then cost a disk read each, on a machine that may have memory to spare. `large` instead evicts the nodes' files with `posix_fadvise` every 100 ms.

## Preloading

Eight clients each copy their own range of users, so that they do not append to one leaf. One node took 55 million receipts in 252 s, and three nodes 2.7 million in 19 s.
Copying a loaded directory was not needed. Request IDs go straight into the stopped nodes' record stores: 100 million took 8 minutes.

## Results

One node, `memory_limit = "2GiB"`, 20,000 commands and 5,000 reads a second. Every row was checked, and right. The node had a raised scheduling weight.

| | large | a tenth |
| --- | --- | --- |
| receipts; pages; request IDs | 57 million; 19.6 GiB, of which 3 GiB is an unrelated table; 100 million in 5.5 GiB | 6.4 million; 2.0 GiB; 10 million in 0.6 GiB |
| commit p50; p99 of the median second, ms | 6 to 7; 23 | 6; 22 |
| peak memory, MiB | 1,612 | 1,481 |
| disk bytes a command, written; read | 3,256; 5,284 | 1,957; 1,027 |
| checkpoints | back to back, 6 s each | 3.8 s on average, with those of the preload |
| start to the first query; bytes read | no log to replay: 0.3 to 0.6 s; 70 MB | with log to replay: 4.3 to 7.3 s; 325 MB |
| `quorate backup --max-rate 1GiB` | 100 to 145 MiB/s over 6 s | 155 MiB/s over 6 s |

Latency is flat across checkpoints: in 52 undisturbed seconds the p99 of a second lay between 10 and 52 ms. In the middle of the run I started three other preloads on the same disk.
The node then refused commands for about 20 s, and the run as a whole has a p99 of 1,925 ms. It recovered when they stopped. The ten-minute run at 40,000 a second on six nodes was not done: they share one disk here.

The small run lasted 20 s, with a p99 of 33 ms. An earlier one, without the raised weight, got two cores, fell behind at once and stayed at 2,000 to 10,000 a second. The checkpoint, start and backup figures are from its data.

Three nodes with 256 MiB each and 0.8 GiB of pages held 4,000 a second. After the first 3 s, the p99 of a second was 20 to 29 ms on a floor of 10, and followers read as much from disk as the master.

## What broke

| symptom | cause | change |
| --- | --- | --- |
| 41 GB resident with 0.7 GB allocated, while filling a record store | `HeapReserve` took aligned 2 MiB chunks. jemalloc had 19,402 such extents free and did not reuse them, so each refill took new memory | unaligned chunks: 0.35 GB against 36 GB, side by side over 100 s |
| then 2.3 GB resident with 1.3 GB allocated | jemalloc pads a large allocation by 4 KiB, so aligned 2 MiB page slabs lay 4 MiB apart, and the reserve now made the gaps resident. Debian's jemalloc refuses `cache_oblivious:false` | slabs of 1.75 MiB: 1.6 GB with a full cache |
| "Stopping writes because we have 3 immutable memtables" with all cores busy | RocksDB's flush thread ran at nice 19 | only compactions are lowered; not timed alone |
| a compaction's filter is built outside the block cache | 1 GiB table files | 256 MiB files; by calculation |
| cold reads wait for checkpoint writes | see [cold-pages.md](cold-pages.md) | `fallocate` |

## Left

- With 256 MiB (a 53 MiB page cache) and 1.9 GiB of pages, 20,000 a second held for 5 s. After one stall the node stayed behind, at 7,000 to 13,000 a second, and wrote about 130 MB/s. Another preload shared
  the disk. My guess is that retries scatter the uploads, so that each command dirties cold pages, and that the checkpoint's stop-and-go writing then sets the rate. It is not confirmed.
- At 256 MiB a node peaked at 263 to 359 MiB. The fixed 160 MiB does not cover up to 48 workers with their connections and overlays; I did not break that down.
- `DROP INDEX` of about 0.5 GB of cold pages took 23 s, and `DROP TABLE` of 3 GB passed a client's timeout of 30 s.
