# Groups of commands

## Problem

A command took 17 µs on one worker and 34 on each of three, so a cluster stopped near 80,000 a second. Two measurements explain it.

| on vCPUs of an AMD EPYC (Zen 5) | ns |
| --- | --- |
| a dependent load, with a working set of 0.5, 4, 8 and 256 MiB | 4, 16, 126, 184 |
| one cache line from another vCPU, over 11 pairs | 150 to 495, mostly about 400 |
| a copy of 4 KiB within 1 MiB; within 256 MiB | 118; 690 |

1. **Half of one worker's time was cache misses.** Of a follower's 16 µs, the binary searches took 2.7, finding page versions 2.2, copying pages 1.7 and the record buffer 0.7. Each was a chain of dependent misses.
2. **Workers shared cache lines for each command:** the scheduler, the installed index, the collector's queue, the record buffer's lock, the open batch. By count these are about 40 lines, which at 400 ns would be the difference. That count is from the code, since the virtual machine has no hardware counters.

## Design

A worker takes up to 16 commands at once. It decodes them, and descends all their b-trees together, a step of each search at a time, so that the misses overlap. The keys come from the seek templates of
statements that have run 32 times. While one command executes, the leaves of the next are prefetched in 1 KiB steps.

- **A lone worker** installs each attempt at once, so it cannot conflict.
- **Several workers** execute their whole group first, and then validate and install it under one lock. All groups together have at most 24 commands, since these cannot see each other's writes.
- **A follower's worker** claims consecutive entries and waits for its turn to install them. An entry whose dependency is not installed is skipped, and executed during the installation.
- **A long command** does not hold its group: the worker or the scheduler's tick gives the others back.
- **Record lookups** take no shared lock. The buffer's index is now one array of tagged pointers.

Nothing changes in the log, the pages or the digests.

## Result

The code before and after alternated three times, on three workers: `engine_benchmark --rate 200000 --commands 400000 --connections 96`, without link-time optimization, on a busy host.
The later benchmark also sends its integers as text, which costs more.

| master; follower | before | after |
| --- | --- | --- |
| µs a command | 19.0–20.3; 16.6–17.3 | 14.4–16.8; 13.4–14.6 |
| thousands a second | 144–155; 166–174 | 154–180; 170–190 |
| `--append`, one run: µs; thousands a second | 24.8; 21.4 and 50; 56 | 13.5; 15.2 and 75; 84 |

I first took the gain for a factor of two, from an old run of 77,000 and 92,000. That run was from a slower minute, with 24 connections.
The target of 120,000 a second on six nodes has **not been shown**.

## Each change

The same benchmark, whose host varied in speed by a factor of two between minutes. These are single runs from one minute,
as µs a command on the master and a follower, and thousands of commands a second.

| | µs | rate |
| --- | --- | --- |
| before, one worker | 17.1; 15.1 | 57; 66 |
| groups and the new record index, no prefetch | 17.3; 13.4 | 57; 75 |
| and the descents, with a command's leaves prefetched when it starts | 15.1; 12.0 | 66; 83 |
| with the next command's leaves prefetched at once instead | 14.7; 10.9 | 68; 92 |
| **with those prefetched in steps** | 11.7; 8.9 | 85; 112 |
| the same on two workers | 16.8; 13.9 | 113; 138 |
| the same on three | 18.1; 14.0 | 139; 191 |

Variants that alternate every eight groups in one process resolve 0.2 µs. They put the gain of the steps at only 0.2 to 0.6 µs, so the fifth row above also had a quiet host.

| variant, on one worker at 9 to 13 µs | change, µs |
| --- | --- |
| **`prefetchnta` for the page that is copied**, which keeps it out of the second-level cache | −0.6 to −1.1 |
| steps of 8, 16 or 32 lines, or 4 lines at each bytecode instruction | none |
| no prefetch of the destination; `prefetchw`; `rep movsb` | 0 to +0.6 |
| the destination prefetched in steps too | 0 to +0.5 |
| prefetching two commands ahead | +0.2 to +0.6 |
| groups of 8 instead of 16 | 0 to +0.5 |

These were not timed alone. The figure is what their functions took in a profile before.

| change | µs before |
| --- | --- |
| an integer that comes as its shortest text skips the general conversion, and needs no second encoding for the fingerprint | about 1.3 of 33, in a cluster |
| jobs get descents too, and a scan prefetches each leaf | about 1 of 22 |
| the `seal` thread times itself while the master is saturated; a futex wake took the worker 40 µs | 0.55 of 22 |
| the queue prefetches its next lanes and tasks | 0.8 of 22 |
| XXH3-128 uses the widest vectors | 0.3 of 12 |
| a command that shares a predicted leaf with an earlier one of its group is not executed twice | the share of conflicts stayed at 23% |

## What failed

**Replay without waiting for the turn.** The spin took 2.3 of 21 µs on two workers, so a worker instead went on to the next run, and installed its earlier one in between. On two and three workers that looked better.
On six workers it replayed 96,000 a second at 29 µs, and six nodes stopped at 66,000 with their followers behind. The further workers ran ahead, the more entries had an uninstalled dependency, until half of them
were executed serially; scanning the window for startable ones took another 7,500 instructions an entry. Now a worker holds one run, short entries start at most 64 ahead, and the pool shrinks when its workers wait.

## Replay without the wait, again

The second attempt works, and replaced the wait. A worker that finishes a run ahead of the front leaves it to the worker that is there, and claims another. Three things differ from the first attempt:
the installing worker prefetches all that the run's attempts will touch, short entries start at most 48 ahead, and a run's skipped entries get a second try at its end.
The limiter that shrank the pool when its workers waited is deleted, since the window now bounds them.

`engine_benchmark` replayed one log of 700,000 commands, with the variants side by side on CPUs that rotated. The figures are means: thousands a second, and µs a command.

| workers; runs | with the wait | without |
| --- | --- | --- |
| 2; 6 | 115; 16.0 | 122; 15.2 |
| 3; 4, with a profile | 159; 15.7 | 186; 14.8 |
| 6; 2, with a profile, one variant at a time | 166; 16.2 | 225; 17.8 with a window of 64, and 224; 17.4 with 40 |

In those runs a worker still waited if nothing else could start. Without that too, the rates were equal within 6%, and `--append` took 18.4 µs instead of 19.7. The three differences were not timed one by one.

## Searches that are not repeated

A descent has already searched each interior page for the command's key. It now records the index with the page's content ID (`sql/direct/search_hint.h`), and the cursor takes that if it finds the same contents.
My first design checked a guess against its two neighbors instead. On a page whose keys are out of order that can give another position than a binary search, and a write must not depend on whether a node had a hint.
So a step is recorded only if the cursor's search would make exactly the same comparisons.

With both programs on one CPU, as in [profile-guided-optimization.md](profile-guided-optimization.md), and together with a faster parser for integers in text, a command takes 2.6% less on the master and 3.5% on a follower; with `--append`, 2.6% and 2.9%. All 24 pairs agreed.

## The master's lock

On three workers, validation and installation take a ninth of the time, and the wait for their lock 6%. These are shares of one profile, which a busy host does not distort.

| variant | result |
| --- | --- |
| **prefetch what the group's installation touches, before taking the lock** | Under the lock 10.6% → 9.0%, the wait 6.3% → 4.8%, and the prefetch takes 1%: a gain of 2 to 3%. Three runs without, and four with. |
| repeat a group's conflicting commands together, under one more lock | no visible change |
| sequence after every one, two or three commands whenever the lock is free | Conflicts fall from 20% to 9, 11 and 13%, but more cache lines move. In six pairs each, the rate changed by −1%, −3% and +9%, with runs 20% apart. Not kept. |

## What stands in the way

- **The first seconds.** The benchmark starts with nearly empty tables. After two seconds all accounts lie in about 70 leaves, so 23% of the master's commands conflict on two or three workers, and nearly all do in the first
  half second. Until the tables have grown, the rate is that of one worker. Groups that see their own writes, with commands routed by their predicted leaves, would remove this.
- **`append`** stays on one worker, so its limit is that worker's 12 to 27 µs, by host.
- **The profile is flat again.** A follower's command is about 45,000 instructions: hashing pages 5,300, zstd 4,500, the searches 4,500 and their descents 4,800, copies 4,000, balancing 3,600, and the rest under 2,500 each.
  With a busy sibling thread or on Zen 3, every part takes twice as long.
- **The roofline.** At three instructions a cycle and 3.3 GHz, those take 4.5 µs. Three page copies from memory take 2 µs more, and overlap only in part. The best measured figure is 7.8 to 8.3 µs.

| not built | bound on the gain |
| --- | --- |
| reuse a page's own collected version as the next one, and copy and hash only the changed cache lines | 15 to 20% if no page were copied. A page has three to five uncommitted versions, and a leaf of receipts splits every dozen rows, so I estimate 6% |
| prefetch the key of `enqueue_unique`; skip RocksDB for absent keys | 0.5 and 0.3 µs on the master |
| prefetch the siblings of a leaf that is about to split | 0.2 µs |
| two workers take turns on a chain such as `append`, and one descends while the other executes | 10%, for a CPU that mostly spins |
