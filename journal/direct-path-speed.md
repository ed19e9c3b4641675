# The speed of the direct path, and its roofline

## Measured

e1da65a and 6c3c5b7 alternated three times on an idle 32-core AMD EPYC. The figures are CPU µs a command, master then follower. The later commit also hashes every written page.

| `engine_benchmark`, workers only | e1da65a | later, with `--sqlite-only` | later |
| --- | --- | --- | --- |
| the ledger at 40,000 a second | 24.9–26.9; 19.9–24.8 | 24.8–26.7; 25.3–26.8 | **16.1–18.4; 14.1–17.3** |
| `--append --rate 400000`, saturated | 30.4–31.9; 26.4–27.8 | 40.5–50.9; 34.6–38.0 | **24.0–28.0; 20.7–24.5** |
| the master's commands a second there | 40,000–42,000 | 25,000–31,000 | 46,000–53,000 |

So the direct path by itself gains a factor of 1.5 to 1.8. The middle column is slower than e1da65a for `append`, and the cause was not isolated. Hashing five pages is a part of it.
A slower run also has more jobs a command, since they come due by time.

| six nodes, 5 s, whole processes; other changes are in it too | e1da65a | later |
| --- | --- | --- |
| `burst` at 40,000: master; followers | 74–97; 58–76 | 62–65; 48–52 |
| its p99 in the master's site, ms | 40, 55, 198 | 20, 22, 22 |
| `burst` at 120,000; `append` at 80,000 | | neither held |

The goals of 32 and 22 µs, and of 80,000 appends a second, are **missed**. Execution is now about a third of a node's time.

## Statements that were slower

Both paths alternated in one process, on a table of 50,000 rows. Of 24 shapes, these five were slower than on SQLite. Now all take 0.2 to 1.04 times its time,
and reads and updates by key 0.7 to 0.9.

| shape | ratio at first | cause and change |
| --- | --- | --- |
| a join that finds the same few rowids | 5.1 | Each search began at the root. It now tries the current entry and leaf. |
| `INSERT … SELECT avg(x)` | 2.9 | Each row ran one instruction on SQLite. A statement now falls back after 256 of those, and 8 more for each write. |
| a sort of 100; 3,000; 12,000 rows | 1.1; 1.6; 1.3 | A b-tree sorts more slowly than SQLite's merge sort. A sort now falls back after 64 rows. |

## Each smaller change

These are callgrind's instructions a command on a follower, without link-time optimization, by the functions that each change touches. Together they took 66,900 to 57,300, before page hashes added 4,600.

| change | instructions before |
| --- | --- |
| plain arguments are used in place, and types are found by a table instead of a search | 5,400 for conversion, of which 1,600 were the search |
| both fingerprints come from one encoding of the arguments | 2,600 for two encodings |
| the hasher checks its capacity once for each value, not for each byte | 2,700 |
| an uncontended `AdaptiveMutex` is one inline atomic operation | 800 in pthread calls |
| a joined `enqueue_unique` builds no `JobCall` | part of 2,500 |
| balancing replaces one divider in place | part of 3,300 |

They were not timed one by one: the host's speed varied by more than any of them gains. The prototype's decoder for repeated shapes was left out. It would be a second decoder, for at most 2,300 instructions.

## A worker's time in a cluster

`perf` sampled three nodes under `burst` at 40,000 a second, on a host whose CPUs were all busy, without link-time optimization. The shares are by symbol.

| part | master | follower |
| --- | --- | --- |
| the SQL layer: arguments, fingerprints, digest, jobs, decoding | 20% | 19% |
| copying and prefetching pages | 14% | 12% |
| b-tree searches and changes | 13% | 12% |
| interpreter | 9% | 9% |
| scheduling and sequencing | 9% | 7% |
| record store | 7% | 2% |
| finding page versions | 5% | 5% |
| hashing pages | 4% | 4% |
| installation and snapshots | 4% | 4% |
| spinning, and reading the clock | 4% | 12% |
| zstd, allocator, kernel and the rest | 11% | 14% |

No new part explains the distance from the prototype's 8 µs, which was one saturated worker on a quiet host; on a busy one it took 13 to 16.
Several workers passing hot pages between cores are the likely rest, but that was not measured.

## The roofline

A receipt writes three pages, and an append five. Each is a new 4 KiB version: it is read, written to another cold buffer, and hashed. That is 24 and 40 KiB of memory traffic a command.
One core moves about 10 GB a second, so that alone takes 2.5 and 4 µs. Each tree also costs three dependent cache misses to find its leaf, about 1 µs in all. The remaining 50,000
instructions take about 6 µs at three a cycle. That gives 10 µs for a receipt and 13 for an append, or 77,000 appends a second on the one worker that `append` can use. These figures are calculated.

The profile is flat: page copies and searches are about a quarter, zstd a tenth, and no other function has 3%. What could move the bound, none of it built:

| idea | bound on the gain |
| --- | --- |
| consecutive commands of a batch share one version of a page, which for `append` is always the table's last leaf | one copy and hash in five |
| hash the changed cells instead of whole pages | 4,600 and 7,300 instructions |
| prefetch the leaves of the next command, from its `SeekTemplate`s | the misses, about 20%, less a second descent |
| one snapshot and installation for each batch | about 1 µs |
