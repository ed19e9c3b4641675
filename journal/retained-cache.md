# Keeping pages between transactions

The first attempt, a large cache on one connection, gained nothing. [The second](#second-attempt-a-small-cache-on-every-connection) is in the code, and gains far less than the goal needs.

## Problem

A follower spends about 72 µs of CPU time a command. Its replay looks up and copies about 14 pages for each, because every transaction starts with an empty cache.
A prototype that kept its cache took 9.6 µs instead of 19. The question was whether that step pays by itself, before the scheduling around it is replaced. **It does not.**

## What was built

| commit | change |
| --- | --- |
| 91093fb | A *lane*: one connection for each replica with a cache of up to 64 MiB that outlives its transactions. Whichever worker finds the lane free uses it, and the others work as before. Installations queue their page numbers with their index, and the lane discards those up to its snapshot. A page that 24 transactions have not fetched is prefetched whole, and new versions are written with non-temporal stores. |
| 701d830 | A second worker starts only at a backlog of 2 ms on the master and 4 ms on a follower, and stops below it. |
| 0754fe2 | A seeded test of the lane's digests against a connection without a cache, with conflicts, interrupts, failures, spills, DDL and discards. It passed at its first run. |
| a19e152 | Removes all three. |

Each command still had its own snapshot, validation and installation. There was no prefetch of the next command's pages, and no exclusive locking mode.

## Results

`quorate bench burst` on one 32-core machine, three alternating runs against 493862e, with 0 to 5.7 CPUs stolen. Every answer was right. The followers' figure is the median of five.

| 40,000 a second for 10 s | goodput | p99, ms | master, µs | follower, µs |
| --- | --- | --- | --- | --- |
| before | 40,001; 39,901; 40,058 | 99; 56; 91 | 96; 97; 96 | 73; 72; 73 |
| the lane alone | 40,043; 39,925; 39,941 | 157; 118; 67 | 95; 96; 95 | 74; 77; 73 |
| the lane, and later second workers | 35,028; 36,061; 39,233 | 2,338; 199; 162 | 95; 96; 94 | 76; 77; 75 |
| the lane, and one worker | 12,616; 12,925; 15,936 | over 10,000 | 109; 110; 105 | 87; 88; 83 |

At 70,000 offered for 6 s, goodput was 30,074 to 36,942 before, 27,077 to 31,063 with later second workers, and 7,335 to 18,580 with one worker.

## Why

One run at 24,000 a second, which one worker can hold. A follower took 85 µs a command, profiling included:

| thread | share | µs |
| --- | --- | --- |
| replay | 35% | 30 |
| network | 21% | 18 |
| SQL front end | 17% | 14 |
| apply | 10% | 8 |
| log | 8% | 7 |
| heap reserve; reads | 5%; 4% | 4; 3 |

- **The cache worked.** Finding versions in the store was under 3% of replay, where [sustained-load.md](sustained-load.md) measured 14%.
- **Most of the saved time came back as cache misses.** The largest items of replay were the kernel's unlock at a context switch (12%), the non-temporal stores (8%), `memmove` (6%), the cache's own lookup and prefetch (6%)
  and SQLite's index search (6%).
- **30 µs allows about 33,000 entries a second.** So at 40,000 a second worker always runs. It has no lane, and each of its writes invalidates the lane's page.
- **Replay is a third of the cost.** Even the prototype's 9.6 µs would leave a follower at 65 µs at this rate.

My estimate had been 20 µs for replay and 48 for a follower. It assumed that the scheduling cost would vanish with the second worker, and that copies were the cost, where in fact the first touch of a page is.

## For the next design

Reasoned, not measured.

- The lane pays only if it carries the whole rate, so build it together with rounds of several commands, prefetch one command ahead and `locking_mode=EXCLUSIVE`. `RetainedPageCache`, `Lane` and the test can be reused.
- A follower can run any consecutive entries of a batch as one round, with no change to the log. `PageTransaction` then needs an undo for one command, since a rollback drops its whole overlay today.
- On the master, accept or discard a round whole. A command that writes a reserved page, or must be throttled, is set aside and the rest run again.
- The benchmark has 24 write connections, and the queue offers one command of each at a time. A round must take several commands of one connection.
- A single function call cannot be interrupted, so a stuck lane must be able to lose the rest of its round to another thread.
- Shrink the network, front-end, apply and log threads first or at the same time. Together they cost more than replay, and halving the total is impossible without them.

## Second attempt: a small cache on every connection

### Why not rounds in one transaction

I designed them as above, and dropped them before building. A round holds other commands hostage when one of them blocks in a function call or on the disk, so it needs revocation, a second
overlay for pages and for records, and a rule for a connection's order. Followers would still need parallel workers for commands of 100 µs and more. I estimated its gain over per-command
installation at 1.5 µs. That estimate was never tested.

What decided for a small cache: on this machine the prototype took 7.8 µs with a cache of 1 MiB, 8.3 to 10.8 with 64 MiB, and 12.1 with none (single runs, on a loaded machine).
So only the interior pages are worth keeping, and every connection can afford those, readers too.

### Design

Each page buffer has a `ContentId` that never repeats. A cached page keeps the ID that it was read or written with, and its first fetch in a transaction compares that with the store's version.
Nothing needs invalidating: not for other writers, discards or older snapshots. The one trap is that SQLite changes a leaf and then frees it without writing it, so a transaction that
frees a page or rolls back forfeits the pages that it used. `page_reuse_test.cc` fails without the ID's comparison, the read-set entry, the check for reserved pages or the rule for freed ones.
It does not fail without the rule for rollbacks, which SQLite's own reset seems to cover.

### Budget and result

The budget for a follower at 40,000 a second was 14 µs for replay, and 6 each for the network, the front end with reads, and storage. Replay misses it by more than the whole gain.

`engine_benchmark` replayed one saved log of 100,000 commands with one worker. All variants ran at once, six times, on an otherwise idle machine with other tenants on its host.
These are local figures. The switches are in [engine_switches.patch](engine_switches.patch), which applies to c208da2.

| variant | replay, µs a command: median | range |
| --- | --- | --- |
| c208da2: the cache, and prefetching of the pages that the same first argument last used | 20.0 | 14.3 to 25.8 |
| no page is reused | 21.5 | 16.7 to 25.9 |
| no prefetching | 18.5 | 16.4 to 23.5 |
| only the page table's entries are prefetched | 18.8 | 17.1 to 22.9 |
| non-temporal stores for new versions: SSE2; AVX-512 | 18.8; 20.3 | 15.8 to 20.3; 14.4 to 23.0 |
| a cache of 8,000 pages | 24.4 | 20.7 to 28.8 |
| two workers | 23.0 | 19.7 to 28.8 |
| link-time optimization | 16.7 | 14.0 to 20.3 |
| the same, guided by a profile of this workload | 15.3 | 14.1 to 18.6 |

**Nearly all ranges overlap.** Three runs on a separate machine, of most of these variants, could not tell one from another either: one worker took 16 to 33 µs. The AVX-512 variant gave no result there.
I kept the cache and link-time optimization, for their medians, and removed prefetching, including the older kind. A profile would have to be trained in every build, and on the benchmark.
`SQLITE_PREPARE_PERSISTENT`, decoding into reused memory, the hasher's buffer and blocks without a journal were not timed alone.

Offered all that it can take, the master's engine alone reached 30,000 to 50,000 commands a second with one worker and 118,000 to 127,000 with six, at 39 to 42 µs each.
A follower reached 97,000 to 111,000 with three or six. With an auto-assigned key they reached 33,000 to 44,000 and 35,000 to 49,000.

### What remains

The prototype took 11 to 12 µs in the same minutes in which the product took 19 to 23. The product's profile is flat:

| part of a follower's replay | share of its instructions |
| --- | --- |
| SQLite's own work | about 30% |
| SQLite's page cache, and copies in and out | 13% |
| decompression and decoding | 10% |
| conversion of arguments, and two fingerprints | 9% |
| the row observer: digest and type checks | 8% |
| installation | 5% |
| `enqueue_unique`; the final digest; binding | 3% each |

- **One worker at 20 µs is about 86% busy at 40,000 a second with jobs,** so a second often runs, and then an entry costs 30 to 35 µs. That eats the gain in the cluster. Getting one worker well below 18 µs is worth more than its face value.
- **Interrupts are very expensive here.** Sampling at 20 kHz raised replay from about 21 to 73 µs. I suspect that each exit to the host empties the branch predictors, which would punish a large code footprint. It is not verified.
- Wrong guess: that copies and cache misses of pages were the gap to the prototype. Every device against them gained nothing measurable.
- Next: one fingerprint instead of two when no conversion changed an argument; parameters as views; hashing a row's record instead of unpacking it; and the compiled path for keyed statements, which alone removes most of the instructions.
