# Memory: page faults and cache misses

Measured on virtual machines with 32 AMD EPYC vCPUs.

## What memory costs here

| operation | time |
| --- | --- |
| dependent load, working set of 0.5, 2, 4, 64 and 1,024 MiB | 7, 21, 154, 184 and 278 ns |
| copy a cold 4 KiB page into a warm buffer | 510 to 780 ns |
| the same, with all 64 lines prefetched one page ahead | 450 to 530 ns |
| copy a warm page into a cold buffer: `memcpy`, `rep movsb`, non-temporal stores | 170 to 260, 140 to 230, 310 to 370 ns |
| first write to memory that the host has not backed | 15 µs for 4 KiB, so 7.6 ms for a huge page |

So the third-level cache is of no use: whatever a user's previous command touched 7 ms ago comes from memory.

## Page faults set the tail

At 25,000 commands a second, the p99.9 of one execution and the p99 of a batch's replay were both near 8 ms. The profile had page faults on
the replay, execute, seal, network and apply threads. With huge pages for the whole heap, whichever thread grew the heap paid for 2 MiB.
Only page buffers had been prefaulted.

`HeapReserve` now keeps up to 128 MiB of jemalloc's free memory resident, and the buffer pool's own thread is gone. A later profile had no fault on any
thread of the master or a follower, apart from the reserve's.

| version | result |
| --- | --- |
| a reserve, with jemalloc's background purging | faults remained, and the reserve's thread took 10 to 15% of a core. jemalloc purges memory that has been free for 10 s, which is what a reserve is. |
| `dirty_decay_ms:-1` | no faults. A node's resident size is now its high-water mark. |
| chunks from `aligned_alloc` | a leak: 41 GB resident with 0.7 GB allocated. An aligned request does not fit the extent that an equal request freed. Chunks now come from `malloc`. |

With 2 TB and 16 GiB, the reserve took 0.4 CPUs on every node while the cache filled, which lasted for the first minute or two of a burst. A node whose file exceeds its memory limit will fill its cache anyway.
So it now makes that memory resident after its start, unless commands keep the disk busy. On six machines that took 25 s, and the thread then used 0.02 to 0.07 CPUs under the burst. The runs were on different hosts.

## Cache misses

In a follower's replay, finding a page's version took 16% of the time and copying pages about 25%. A page costs three dependent misses before its copy starts.

- **Keeping unchanged pages in SQLite's cache**, first on the earlier list, was not built. Only the root pages stay in the second-level cache, and copying those is
  cheap. A retained cold page would cost a binary search of five dependent misses instead of one streaming copy.
- **Predicting the read set** from the command's first argument overlaps the lookups of all pages. `find_page` and `visit_page` went from 15.6% of replay to 7.7%, with the prefetching
  itself. In one run with a different setting on each follower, replay used 116% of a core without it and 111 to 127% with it, so the gain is below the noise.
- **Prefetching whole pages** gained nothing over the first line: one core's bandwidth is the limit.
