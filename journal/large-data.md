# Data larger than memory

Except for those [on separate machines](#on-separate-machines), all runs are single ones on a shared 32-core machine with a load average of 60 to 200 and one disk. Sizes and byte counts are reliable; times are upper bounds.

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
The node then refused commands for about 20 s, and the run as a whole has a p99 of 1,925 ms. It recovered when they stopped. Six nodes would share one disk here, so their run is [below](#on-separate-machines).

The small run lasted 20 s, with a p99 of 33 ms. An earlier one, without the raised weight, got two cores, fell behind at once and stayed at 2,000 to 10,000 a second. The checkpoint, start and backup figures are from its data.

Three nodes with 256 MiB each and 0.8 GiB of pages held 4,000 a second. After the first 3 s, the p99 of a second was 20 to 29 ms on a floor of 10, and followers read as much from disk as the master.

## On separate machines

Six virtual machines with 8 cores and a disk each, round trips of 10, 40 and 40 ms, and a 4-core client in each site. Their network runs through tunnels on
the same cores, and the hosts are shared: up to 11% of the master's time was stolen. The server was a development build from shortly before c009cfc.
`memory_limit = "1GiB"`, and a loop evicted the nodes' files from the kernel's cache every 100 ms. The preload of 36.8 million receipts, 11 GiB, took 252 s.

**The target, 40,000 a second with a p99 of 25 ms, is missed.** These runs followed each other on one preload, with a generator changed only to reuse it.

| offered a second | seconds | result in the master's site |
| --- | --- | --- |
| 40,000 | 54 | Not held: all sites together got 7,000 to 27,000 a second, and busy errors. |
| 30,000 | 21 | Not held: about 20,000 a second. |
| 25,000 | 23 | Not held: busy errors from the third second. |
| 20,000 | 21 | Held, with no busy error. The p99 of a second was 36 to 121 ms. |
| 12,000 | 23 | Held, with no busy error. The p99 of a second was 28 to 64 ms. |

Then ten minutes at 20,000 a second, which took the data from 11.8 to 16.1 GiB. The rate was kept on average, with no headroom: 1.9% of site a's commands took over 1 s.

| site | floor | p50 of the median second | p99 of the median second | busy errors |
| --- | --- | --- | --- | --- |
| a, with the master | 10 ms | 33 ms | 67 ms | 280,449 |
| b | 20 ms | 46 ms | 84 ms | 339,990 |
| c | 50 ms | 79 ms | 126 ms | 579,650 |

Over the whole run, site a had a p50 of 33 ms and a p99 of 1,549 ms. Most of that tail is minute 8, whose cause is not known. A sample of that minute has the run's highest steal on the master.

| minute, site a, in ms | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p50 of the median second | 32 | 24 | 28 | 30 | 28 | 30 | 33 | 139 | 48 | 42 |
| p99 of the median second | 60 | 47 | 57 | 63 | 57 | 55 | 67 | 1,444 | 123 | 102 |
| p99 of the worst second | 612 | 145 | 321 | 521 | 504 | 174 | 321 | 7,629 | 840 | 3,182 |

| quantity | result |
| --- | --- |
| job age | p50 1.1 s, p99 1.5 s, maximum 2.1 s; not growing |
| elections | none |
| master's cores | execution 2.5 to 3.2, network 0.3 to 0.5, SQL clients 0.3, unnamed threads 0.3, the others 0.2 or less each; 14 to 23% idle, and 28 to 35% in the kernel |
| a follower's cores | replay 1.5 to 2.2, network 0.2 to 0.3, SQL clients 0.2 to 0.4; 29 to 50% idle |
| master's disk | 6,900 reads and 7,500 writes a second, 72 and 82 MB/s; checkpoints back to back, 2.7 s each |
| peak memory under load | 963 MiB on the master, 850 to 863 MiB on followers |
| peak memory in the final check | 1,166 to 1,311 MiB, **past the limit of 1,024**, while two clients on each node asked for results of over 64 MiB |
| answers | Site a's process found its own and the preloaded receipts, 40.8 million, right on all six nodes. |

The master's execution threads waited for a core 1.5 to 3 times as long as they ran, so CPU is the first suspect. At 40,000 offered, dirty pages also reached 384 to 432 MB. Neither was isolated.
The processes of sites b and c failed their final check with 54000 and printed no report, so their figures are from the progress lines. They had sized their
queries by their own receipts alone. Commit 37a730f makes those queries smaller; this run was not repeated with it.

### The peak on such machines

`quorate bench peak --seconds 6` on commit d83f876, with empty tables and `memory_limit = "4GiB"`. The target of 160,000 a second is missed. All answers were right.

| run | highest rate with a p99 of 50 ms | p50 and p99 in the master's site at that rate | best goodput of all sites | conditions |
| --- | --- | --- | --- | --- |
| 1 | 33,333 | 25, 41 ms | 47,300 | Other tests ran on the same hosts. A follower beside the master lost about 1.5 cores to steal, and a client up to 1.1. |
| 2 | 40,000 | 25, 40 ms | 52,900 | No other test of ours. At 57,600 offered, sites a and b kept up with a p99 of 59 and 81 ms, and site c fell behind. One of its nodes had the most steal. |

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
