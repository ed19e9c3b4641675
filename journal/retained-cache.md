# A retained page cache under per-command scheduling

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
