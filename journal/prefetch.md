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

## Waiting less

| problem | change |
| --- | --- |
| One cold command held back all of the master's later ones. | Each command completes on its own, and holds back only its connection, for up to 40 ms. |
| A follower repeated each descent, one read after another, and blocked on every key that no parameter predicts. | A batch lists the pages that the master has read. It waits only for the unpredicted ones. The others mostly belong to later batches. |
| Under overload the job age reached 13 s. I had blamed the charge for disk waits. In fact the jobs' loads ran behind their execution: after 250 ms a job started anyway, and read 8 pages itself. | Jobs have their own limit of reads, and wait up to 2 s. At 80,000 offered, the p99 of the age fell from 12.8 to 3.0 s (one run each), and later runs gave 1.6 to 1.9. |
| One thread limited a replay, and a group of jobs delayed the commands' loads. | A second thread takes the jobs, the scans and every other 1,024 entries of a backlog. |
| A read of 100 ms no longer counted as a slow disk, since no worker waited for it. A new test found that. | The duration of the last read counts too. |

Each alone, by the method of [deferred-write-back.md](deferred-write-back.md). Figures are the p50 and p99 of the median second, in ms.

| variant | three runs |
| --- | --- |
| one node at 40,000: default | 4.1, 17; 4.2, 16; 6.1, 23 |
| whole groups in one order | 7.1, 18; 4.6, **12**; 17, 43 |
| one thread | 8.3, 28; 21, 53; 250, 309 |
| three sites at 20,000, floor 10: default | 13.5, 23; 13.3, 20 |
| a batch waits for all listed pages | 14.1, 20; 13.7, 20 |
| no lists | 17.7, 28; 16.9, 26 |

The third round of the last three had 7 CPUs stolen, and a p50 of 120 to 240 ms in each. So the release by connection lowers the p50, and has no shown effect on the p99. Not waiting for the upcoming pages gains 0.5 ms of the p50.

A replay of 312,000 entries took 5.6 and 4.3 s with two threads, and 6.0 and 7.1 s with one, on a busy machine. Computing pages is 43% of the loader's time, so stored data should be faster.

## Other schemas

`python3 -m timing.cold_schemas --rows 200000`: UUID keys, two secondary indexes and a foreign key, on three nodes with 256 MiB. Blocking reads for each statement or block, in one run each.

| statement | master, before; after rows are loaded through the index | follower, after |
| --- | --- | --- |
| insert, with parameters; with literals | 0, 0; 0, 0.03 | 0, 0.02 |
| update by key | 0.85; 0 | 0 |
| update of an indexed column | 1.01; 0.26 | 0.03 |
| delete | 1.21; 0.58 | 0.09 |
| block with a read, an insert and an update | 0.82; 0 | 0, but 3.1 on the client's node |

The old entries of secondary indexes are still unpredicted on the master, and a block's statements read page by page on their origin. That run also loaded each row's siblings, which doubled the reads ahead; it no longer does.

## The warm list

After 22 s of the burst, the list had 518,000 pages, which an idle node loaded in 11.5 s. A query for a random user then read 5.2 pages instead of 8.35, in two pairs of runs. Its time, 1.0 to 1.8 ms either way, was lost in the noise.

Under a load, the list is now not loaded at all: it would add 16,000 reads a second to save at most 4,000. That is a calculation.

## Where a follower's time goes

The phases `batch_load`, `replay_start`, `replay_blocked` and `wait_for_prepared` separate a follower's waits.

| measurement | result |
| --- | --- |
| a replay of 884,000 entries from a cold cache, with the files in memory, on 8 CPUs of a busy machine | 74,000 a second. It never waited for the loader. Four workers used 2.3 CPUs, of which 16% were the spin for their turn. |
| followers that were catching up, on six machines without stolen time | 60,000 to 62,000 a second |
| two such followers at 14,500 a second, in uneven batches: p50 and p99 in ms | replay 4 and 30, of which the load took 2 and 17 to 20. Blocking reads took under 1% of the time. |
| a follower with half of its time stolen, beside those | replay 130 and 1,000; a read took 2 to 4 ms |

So at 43,000 entries a second the replay is about 70% busy, and every stall takes three times as long to drain. **The limit is the installation in log order,** and the entries that are executed there because they depend on a recent one.
Those figures precede the removal of that spin, and the profile-guided build: see [execution-groups.md](execution-groups.md). The replay of cold data has not been timed since.
A thread's wait for a CPU is 50 to 270 µs for each wake-up, by calculation from the tables of [time-breakdown.md](time-breakdown.md). That explains 1 ms of the 12, so the reservation of CPUs is not the main cause, as I had assumed.

| change | result |
| --- | --- |
| [the loader sees finished reads without waiting](bugs/unreaped-journal-reads.md) | kept; not timed alone |
| the loader has a short time slice | kept; not timed alone |
| followers load only the listed pages, without descents of their own | **rejected:** 12 times as much time in blocking reads, on two followers in 12 periods of 5 s |
| later batches execute while an earlier one loads | not built: after a stall of 5 ms, by calculation, under half of their entries could start, in scattered runs |
| an entry executes on the uninstalled pages of its last dependency | not built: it needs a second dependency in the log, and by calculation cuts the serial entries from 21% to 3% with a window of 64 |

Later candidates ran on six machines, each switched at random every few seconds: see [time-breakdown.md](time-breakdown.md#fourth-run). Jobs that wait 20 ms after their loads, so that followers have their pages,
seemed to shorten the followers' waits by 18% in the first such run, and I adopted that. The second run showed no gain, so it was taken back.

## Open

- **The peak is bound by CPU time,** at 110 µs a command or more: 73,000 a second on 10 CPUs of one host, and 44,000 to 47,000 on a slower one, with 27,000 reads a second beside them. The disk would allow about 180,000, at 0.6 reads a command.
  Of about 8.6 busy CPUs, execution took 3.4, the front end 1.7, the loader 1.0, readers 0.7, and the zeroing of new memory 0.5.
- **Workers of the master still block about 250 times a second,** for 0.4 ms at the median. On one node, three fifths of those were false positives of the request IDs' filters, and not pages.
  A group then has five or six tasks, so by calculation this delays 2.5% of the commands by about 1 ms. I had taken it for a main cause, and left it.
- A near quorum needs all three near followers, so one host with stolen time sends commits to the far site.
- The jobs of the ten largest users are announced, about eight times a second. Their users' commands wait for a round trip and two execution times, and hold back their connections. With 24 connections, the master's queue had a p99 of 30 ms in one run on a busy machine.
- A batch passes through the loader's thread even if all of its pages are cached. Starting it at once was not tried.
- After an outage, one node resumed in 4.8 s (one run), and six machines in 17 s, where the slowest replayed 814,000 entries. A replay reads 0.95 pages an entry, beside 2.9 GB of filters.
  It runs at the rate above, so 5 s need either a checkpoint cycle of about 3 s or a faster replay.
