# Loading pages ahead

## Problem

On 2 TB, a cold user's command reads up to nine pages, one after another, and its connection's later commands wait. Followers install in order, and wait alike.
Each blocking read also costs a context switch. [computed-data.md](computed-data.md) has the pages for each command.

| one virtual disk, 4 KiB | reads a second | CPU µs each |
| --- | --- | --- |
| `pread`, 8 threads | 43,000 | 22 |
| io_uring, depth 128 | 112,000 | 3.4 |

A prototype with two hard-coded procedures compared these, on one node with 1 GiB at 40,000 a second. Each figure is one run.

| variant | thousands a second | p99, ms |
| --- | --- | --- |
| unchanged | 33, 39, 21, 40 | 7,539, 1,823, 16,651, 145 |
| prefetch by key | 40, 39, 40 | 9, 27, 6 |
| abort on a miss, load, and run again | 16 | 30,573: 2.3 attempts a command, and still a wait for each page |
| interior pages stay three times as long | 36, 40 | 2,807, 258: no fewer reads |

With 16 KiB pages, the prototype read half as often, wrote three times the bytes, and was slower.

## Design

| question | chosen | why |
| --- | --- | --- |
| Where do keys come from? | The statement's bytecode: parameters and constants that reach a seek, also in triggers and procedures. | It works for any schema. A key that depends on another row is not predicted, and is read by a blocking call. |
| What waits? | A group of tasks before the master's queue, or a follower's next batch, for a limited time. | The scheduler needs no further state, and a slow disk delays cached commands by at most 10 ms. |
| When? | Only for a second after 32 needed reads in 250 ms. | On cached data, it would decode and descend everything twice. |
| Runs of commands for one key | The second write loads the key's range and siblings. Later ones are skipped while they find only cached pages. | In the prototype, 0.04 blocking reads a command remained without the range, and a batch took 35 ms instead of 9. |
| Jobs | They load when they are due, with their own queue. | Loaded with their commands, their pages were evicted before use. |
| How far ahead? | Until the pages of unexecuted tasks fill 1/16 of the cache. | Without a bound, the prototype read 60 to 80% more under overload, and lost 10 to 20%. |
| A statement that crashes the compiler | The loader compiles a kind of statement only after one instance has been executed. | Only a worker can turn a crash into that command's result. |
| Clients' reads | They block, and scans read ahead. | A read descends one tree, so its pages depend on each other. They were 7 of 500 pages in the prototype. |
| How is a scan recognized? | By misses on consecutive children of one recently read page. | It needs no hook in SQLite, and serves both execution paths. |

The eviction clock now advances with the added pages. Before, no page aged until the cache was full, and one eviction then swept the whole table twice.

## Results

`quorate bench large --seconds 20 --memory-limit 16GiB` from a cold cache, on an otherwise idle 32-core machine with one virtual disk, without link-time optimization. Three alternating runs of the same commit, with and without prefetch by key. Both read ahead in scans.

| | without | with |
| --- | --- | --- |
| **one node** and the generator on 10 CPUs, 80,000 offered: commits a second, thousands | 53, 56, 59 | 65, 65, 62 |
| CPU µs a command | 149, 137, 130 | 114, 115, 120 |
| blocking reads, thousands | 827, 822, 839 | 198, 215, 230 |
| p50 of the job age, s | 3.2, 3.3, 3.8 | **9.0, 8.9, 10.0** |
| **three nodes on that one disk**, 40,000 offered: commits within 1 s, thousands a second | 2.8, 4.6, 3.6 | 32.7, 30.5, 26.2 |
| blocking reads of a follower, thousands | 477, 492, 492 | 5 to 7 |

Neither holds its rate. The one node has 8.7 of its 10 CPUs busy, and the three share a disk that suits one. In that overload the loader falls behind, and workers read the rest.

Single runs with prefetch:

| run | result |
| --- | --- |
| one node on 10 CPUs, 40,000 a second for 55 s, five checkpoints | Full rate. p50 6.3 and p99 19 ms. The p99 of a second was 91 in the first, 14 to 24 in the next 16, and then 10 to 17, apart from one of 47. 0.63 reads ahead and 0.015 blocking reads a command; 125 µs of CPU time; job age 1.1 s. |
| three nodes, 20,000 a second | Full rate. The p99 of all sites was 57 to 70 ms in each second after the first, and 52 to 62 at 2,000 a second. |
| `outage`, one node at 40,000 | The replay of 750,000 entries took 7.2 s. Then it committed about 60,000 a second. |
| `outage`, three nodes at 20,000 | The replay of 378,000 entries took 5.5 s. Then they committed 40,000 to 55,000 a second. |

Both `outage` runs reached the time limit of the measurement before their final checks. Smaller ones passed them.

## Open

- Under overload, jobs get older than without prefetch. Probably they are charged for their blocking reads, while commands have become cheap; not isolated.
- A group waits for its deepest search, and later groups wait for it. That is probably most of the p50 of 6 ms.
- After an outage, the journal of an interrupted checkpoint, the replay and the 3 s wait for absent voters follow each other. The goal of 5 s needs all three to overlap, and a shorter replay.
