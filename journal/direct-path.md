# Running SQLite's bytecode directly on the page store

## The problem

One worker took 19 µs for `CALL add_receipt`, on the master and again on every follower, and the profile was flat. Most of it was not the work of the statement:
SQLite's `BEGIN` and `COMMIT`, and two copies of each page, from the store into SQLite's cache and back. `append` cannot use a second worker, so that time was its peak.

## The prototype

It ran against e1da65a, on a shared 2.1 GHz Xeon. The figures are a follower's µs a command, as medians of alternating runs; compare only within a column.

| variant | instructions | quiet host | busy host |
| --- | --- | --- | --- |
| e1da65a | 80,300 | 19.4 | 29.8 |
| A: an interpreter for SQLite's bytecode, with its own b-tree cursor | 53,700 | 11.5 | 17.6 |
| A and B1: fewer copies and conversions of arguments, a faster hasher and decoder | 41,300 | 9.1 | 15.3 |
| A, B1 and B2: an inline mutex, a lazy freelist page, a prefetch of the next buffer | 40,100 | 8.2 | 13.0 |
| B1 and B2 without A | 66,500 | 16.0 | 26.2 |
| all, with PGO and `-march=x86-64-v3` | 36,000 | 8.2 | 14.2 |

| tried there, alternating in one process | gain, µs |
| --- | --- |
| no page copy and no new version at all, as a bound for deltas | 2.5 to 2.7 |
| prefetch the next destination buffer (kept) | 0.4 to 0.6 |
| prefetch a whole leaf before a write searches it (kept) | 0.25 |
| prefetch the pages that the same first argument used last | 0 to 0.25 |
| copy only the used parts of a page | 0.1 |
| non-temporal stores; huge pages for code | 0 to 0.2; nothing |

## What the product does differently

| question | the prototype | the product | why |
| --- | --- | --- | --- |
| a case that the path lacks | ran the whole command again, with the recorded answers of the `Environment` | undoes and repeats one statement | A block's earlier results have already gone to the client. One late error also cost a large batch all of its work. |
| side effects of functions in the repeated part | undone with the command | not undone: SQLite's run gets the recorded results (`CallJournal`) | Both runs follow one bytecode, so the calls are the same. Undoing would have to know every function's state: sequences, jobs, random bytes, locks. |
| conversions between types | written again for the common cases, and otherwise a fallback | SQLite's virtual machine runs that one instruction | `sqlite3_run_instruction` puts a temporary `ResultRow` after it. Casts, floats, collations, JSON and aggregates then have one implementation. |
| the choice of path | the second execution on that thread, unless it had often fallen back | always, from the first execution | The paths lay out pages differently, and replicas must have the same bytes. A field in the log entry would also do that, but a pure function needs none. Reads write nothing, so they still adapt. |
| overflow pages, empty pages, a cursor whose page splits | fallback | handled | With no suspension, a frequent fallback would be a lasting cost. |
| a long statement | fallback after 4,096 steps | pauses every 512 steps | A pause copies the live values, drops the views of pages, and checks for an interrupt. So memory is constant, and no work is wasted. |
| a page that is not cached | read under the epoch guard; at most 64 | the guard is exchanged for references to the viewed versions | A stalled disk would otherwise stop the freeing of all versions, at 500 MB a second. The limit depended on the cache, and so differed between nodes. |
| new pages | from the allocator | from the chain that SQLite's freelist uses | The first trunk is reserved when SQLite reads page 1, which a cold connection does earlier. One chain makes the order of use independent of that. |
| changed rows | a second copy of the observer | one `RowObserver::observe_change` for both | It also gives the direct path multi-row upserts, which need the `ChangeTracker`. |

Ephemeral tables and sorters are b-trees in private pages, so the cursor's code serves them. A first version had only a list of rows, for `RETURNING`.
It left 10 to 55% of the differential test's statements to SQLite, mostly for the work queue of foreign key actions. Apart from one deliberate query, 1 to 5% remain.

A reference count on every view was the simpler design for cold pages. It was not built: each worker would write to the root pages' cache lines a dozen times a command.

A `Program` counts in the plan cache's memory, and the arena in the working memory. The undo copies are limited to 64 pages, and the recorded calls to 1 MiB.

direct-page-splits.md has the rule for splits, direct-path-tests.md the tests, and direct-path-speed.md the measurements.
