# Making `memory_limit` a bound

All runs shared a 32-core machine with builds and other clusters, at load averages of 100 to 240.

## The problem

`memory_limit` is a node's total, but a node with 1 GiB had reached 1,311 MiB. `tests/cluster/test_memory_limit.py` fills the page caches of three nodes and
then sends large requests from 16 or more clients. Peak resident MiB of the worst node, at a limit of 256 MiB:

| clients | 19287e8 | now |
| --- | --- | --- |
| results of 15 MiB of blobs | 867 | 191 |
| endless results of integers | 6,316 | 200 |
| all kinds of large request on all nodes | 2,261 | 199 to 248 |
| 200 clients that read no replies | 553 | 192 |
| open blocks: 600 then, 300 now | 914 | 209 |

## Owners of memory

| owner | fault | change |
| --- | --- | --- |
| working memory and connections | floors of 512 and 256 MiB, whatever the limit | an eighth of the limit each |
| results | a value counted 8 bytes and took 40; the count ended with the statement | The vector's capacity counts, and the lease travels with the result. |
| rendered replies | checked after the fact, and only for pipelined reads | Reserved before rendering, for every reply. |
| the translator | about 180 bytes a token, not counted: a statement of 2 MB took a node to 425 MiB | Leased before translation. The origin limits tokens. |
| commands, which exist in about seven copies | 64 MiB on any node | at most 1/32 of the limit |
| changed pages | beside a full cache, and the pages evicted for them were freed one eviction later | Evict while the overlay grows. An idle node of 1 GiB went from 750 to 660 MiB. |
| finished attempts that wait | their lease had ended | It lasts until installation. |
| a follower's lookahead | up to 48 entries at once, without a limit | Only the next entry has no limit. The others get 1/16 of the master's, and run again if they need more. |
| a follower's run of installations | did not stop for a full page cache: 1,342 MiB of 1,024 | It stops. |
| the master's queue, outstanding writes, the log's tail, idle SQLite connections, client connections | fixed sizes | shares |
| open blocks, threads, the conflict history, the allocator's free memory | not counted | the guard |

## Options

1. **Static shares alone.** Not built. To hold a follower's unrefusable entry, the copies of a command and every overhead at once, a node of 4 GiB would lose about
   1 GiB of page cache, by calculation, and freed memory would still be unbounded.
2. **Admission by measured size alone.** Not built. A request would succeed on a fresh node and fail for ever once the caches are full, and a follower's caches may be fuller than the master's.
3. **Purging by decay.** It brought page faults back to the hot path: [memory-stalls.md](memory-stalls.md).
4. **Chosen: shares, and a guard for what they miss.** `base/memory_shares.h` makes limits predictable, and is unchanged in effect at 4 GiB: a result of 8,388,608 integers,
   a parameter of 63 MiB, 530 MiB of changed pages and 1,980,000 tokens all still pass there. Near the limit, the guard purges, then shrinks the page cache, and large requests are refused.
   Far from it, the guard reads `/proc/self/statm` 200 times a second, and an ordinary command touches no new shared state.

## Tuning the guard

The range is over the nodes' highest peak in each run of the mixed test.

| version | limit | peaks |
| --- | --- | --- |
| margin of 1/12, and one call returns all withheld pages | 1,024 | 1,001 to 1,070 in 3 runs |
| margin of 1/8, 2 MiB a call, connections are refused too | 1,024 | 919 to 965 in 4 runs |
| the same, with a margin of 48 MiB | 256 | 223 to 252 in 8 runs |
| checks every millisecond, refusals from a quarter of the margin | 256 | 209 to 253 in 28 runs |
| margin of 64 MiB | 256 | 203 to 243 in 19 runs |
| the same with commands of half the size. I had blamed their copies, wrongly. | 256 | 204 to 243 in 24 runs |
| each growth of a lease measures the resident size itself | 256 | 199 to 248 in 26 runs, all but one below 230 |
| the same without `COPY` and parameters of the largest size, as the test now is | 256 | 191 to 215 in 42 runs, 10 of them on 2 CPUs |

## What is left

- The bound is enforced by measurement and a margin, not proved. The next entry of the log and the copies of a command in transit cannot be refused. No run of the
  final code passed its limit, but with both in the mix one came within 8 MiB. The test left them out for a time, and has them again.
- Compiled statements in the plan caches are limited by count, not by bytes, and the guard cannot free them.
- Tokens inside a procedure's body are not leased.
- A client that reads a few bytes a minute keeps its reply, and so its part of the connections' share.

## Further owners of memory

Each row but the last took a node of 279b3df past 256 MiB in `test_memory_limit.py`. The last was found by reading.

| input | cause | change |
| --- | --- | --- |
| pipelined calls that return 200 kB, at a follower | Results below 256 KiB had no lease, and thousands of writes were submitted before the first result. | See below. |
| 150 clients that read no replies of 200 kB | Each could hold 1 MiB of output and 1 MiB of results. | While memory is exhausted, a connection holds one reply. |
| `SELECT 1;` repeated | Only the text counted, not the portal of each statement. | 2 KiB is reserved for each. |
| `quorate_jobs` | A scan took 256 records of any size. So did the job scheduler and `verify`, with other counts. | A scan ends at 1 MiB, and each cursor's page counts as working memory. |
| queued and running jobs | Their records were in no budget, and the master limited unapplied entries only by count. | They count as working memory, and unapplied records are limited in bytes. |

### Results of pipelined writes

| option | verdict |
| --- | --- |
| Pause replay. | One slow client would hold back the node's votes. |
| Spill to disk. | Not built: disk writes on a connection's thread, and only a larger bound. |
| Only discard results, with 40003. | A client that merely reads slowly would lose most of them. |
| **A window by expected size, and discard as the last resort** | With results of equal size, all arrive. A new connection needs a few round trips to reach its full depth. |

### A node above its limit while idle

`quorate bench large --memory-limit 512MiB` had left a follower at 569 MiB. One run of 279b3df with three nodes, stopped after 5 minutes, did not repeat that: the peak was 473 MiB.
But after purges had cut the master's huge pages from 415 to 42 MiB, they grew back to 96 MiB within a minute. The kernel's `khugepaged` fills purged holes to form huge pages,
and jemalloc takes those holes for clean, so it never purges them again. The guard now disables huge pages for the process at its first purge.
After a load that caused purges, an idle node of 279b3df grew from 435 to 440 MiB in 20 s, and one with the change stayed at 434. Forcing the merge with `MADV_COLLAPSE`
did not leave the older node above its limit: the next purge freed enough. So this is a real leak, but it is not proved to be the cause of the 569 MiB.

### Very large jobs on a small node

85 jobs of 4 MiB took a follower with a limit of 256 MiB to 265 MiB, on an overloaded machine. It had 89 table files, because compactions run at a low priority. A scan or a compaction holds one
block of each file of level 0, and a block is at least one record. 150 such jobs did not reproduce it while compactions kept up, so the test suspends the compaction threads.

| 30 failed jobs, limit of 256 MiB | peaks of the three nodes, MiB |
| --- | --- |
| values in table blocks | 354, 321 and 309 in one of the two cases; both also stalled, presumably at the limit on level 0 files of that time |
| blob files, jobs of 4 MiB and of 7 MiB | at most 221 |

Values of 32 KiB or more now go to RocksDB's blob files. Two other designs were not built. Making `apply` wait for compactions would tie commits to a thread of low priority.
Splitting values into chunks would make each delete look up the chunk count.

- RocksDB 7.8 has no public check of a blob file, so snapshots and backups verify its checksums themselves. A test flips and truncates at every byte.
- Garbage collection is off, except when expired request IDs are removed. So one surviving job can keep a file of about 8 MiB on disk.
- Large values that 279b3df stored stay in blocks until their next compaction.

## A million tracked commands

`python3 -m timing tracking` holds `low` commands in the master's queue behind eight endless ones, and times 3,000 inserts a second through the same origin.
The limit on outstanding writes follows `memory_limit`, so 128 GiB raises it to 1,048,576 without a switch. CPU time includes a node's fixed costs and the logins.
*Vote* is the mean time on the origin from a batch's arrival to the end of its execution.

| tracked | p50 ms | vote ms | origin µs | master µs | follower µs | origin MiB | master MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000, 3 runs | 25 to 32 | 0.37 to 0.62 | 172 to 212 | 293 to 473 | 95 to 104 | 480 | 2,943 |
| 1,000,000, 4 runs | 26 to 32 | 0.34 to 0.85 | 144 to 247 | 167 to 539 | 85 to 128 | 1,900 | 3,200 |

On 480be3d, on a nearly idle machine, three runs with 1,000,000 tracked took 262 to 302 µs at the origin, 228 to 247 on the master and 142 to 157 on a follower, against 278 to 312, 218 to 493 and 139 to 159 with 1,000.
Votes took 0.13 to 0.24 ms in both. In one of the three, 112 of 128 clients ended at a busy error and the p99 was 2 s; I did not find out why.

The difference is below the noise. A tracked command takes 1.5 KB at its origin, with its connection's pipeline, and 270 bytes at the master.
In one more run every command took effect once, but 34,235 got an error while the backlog drained. The script did not print SQLSTATEs then, and two reruns had no error.
