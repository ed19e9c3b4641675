# Checks of the promises

## The sixth check

Release 0.4.0 replaced much of the write path, the storage and the SQL layer. A tester who wrote none of it went through the manual, and recorded clients under faults at up to 40,000 commands a second.
**No check of a history failed.** One run was stopped before its verdict, and one seed of the simulator fails in its simulated operator.

[evidence.md](../docs/evidence.md) names the tests of each promise. The tests were matched by their names and by searches, and few of their bodies were read.

### What the history lacked

`tools/history` had blocks, locks and damage, but no schema change, and no read that had to miss the page cache. So it got [clients of a large table](../docs/fault-tests.md#a-large-table).
Four planted errors were each caught: a deleted row, a write that took effect twice, a wrong key, and an additional loaded row. No error was planted for `built_indexes` or `final_rows`.

### Histories

All runs had six nodes in three emulated sites on one machine of 32 CPUs, whose load average was 40 to 90. Their data was on tmpfs, because the disk had under 30 GB free. So no run measures a real disk.
The *second checker* is a separate program outside this repository, which shares no code with `tools/history`. It also has serial keys, small schema changes, hung disks and changes of membership, and fails after 10 s without a write while a quorum is connected.
The rate is that of `quorate bench` in the background, whose own answers are not checked.
A row of the large table has about 1 KB. Runs with 100,000 rows had a `memory_limit` of 256 MiB, and so 53 MiB of page cache. Those with 500,000 rows had 1 GiB, and so 475 MiB, which the benchmark's tables shared.

| checker | commit | seed | rate | episodes | recorded | result |
| --- | --- | --- | --- | --- | --- | --- |
| second | 7aef5387 | 90417 | 20,000 | 5 random and 7 directed, 311 s | 141,785 operations, 51 faults, 35 terms | passed; the longest gap in writes was 4.9 s |
| second | 7aef5387 | 73361 | 40,000 | 4 random, 128 s | 74,243 operations, 33 faults, 7 terms | passed; the longest gap was 0.7 s |
| `tools/history` | 7aef5387 | 9140 | 40,000 | 5 random, 60 s; 500,000 rows | 15,087 commands, 1,151 lock sections, 1,434 cold writes, 5 indexes, 1 conversion, 19 loads | passed |
| `tools/history` | 7aef5387 | 9141 | 40,000 | `master`, `damage-site`, `damage-node`, `wipe-node`; 500,000 rows | 228 s | **no verdict**: it was stopped during the last episode, when its time on the machine ended |
| `tools/history` | f3e57be5 | 9100 | 0 | random, 15 s; 100,000 rows | 4,808 commands, 528 cold writes, 5 indexes, 3 conversions, 6 loads | passed |
| `tools/history` | f3e57be5 | 9101 | 3,000 | random, 60 s; 100,000 rows | 9,211 commands, 1,463 cold writes, 9 indexes, 3 conversions, 15 loads | passed |
| `tools/history` | 7aef5387 | 9102 | 0 | random, 45 s; 100,000 rows | 9,568 commands, 1,229 cold writes, 7 indexes, 5 conversions, 15 loads | passed |
| `tools/history` | 10920f4a | 9142 | 3,000 | `damage-site`, `damage-node`, `wipe-node`, `damage-node`; 100,000 rows | 20,079 commands, 1,551 cold writes, 5 indexes, 2 conversions, 15 loads | passed |
| `tools/history` | 10920f4a | 9103 | 3,000 | random, 90 s, with damage and wipes; 100,000 rows | 19,101 commands, 2,418 cold writes, 6 indexes, 3 conversions, 23 loads | passed |

After the last fixes, the default build of 6f4a43f6 passed the second checker's seed 90417 at 20,000 a second, on the disk of an idle machine: 148,968 operations, 51 faults, and a longest write gap of 6.4 s.

Seed 9100 was started twice before, and stopped without a verdict. The second time showed why: the new client spent its time decoding 100,000 final rows in Python, while the nodes were idle. It now reads them as one value.

**Recovery is slow at 40,000 a second on this machine.** Writes went on, but a node that had fallen behind needed about a minute to serve again:

| seed | after | until all nodes served |
| --- | --- | --- |
| 73361 | a stall of all disks for 12 s | about 70 s; that checker allows 90 s |
| 9141 | a stop of the master; damage to a site; damage to a node | about 42 s; 60 s; 35 s |
| 9141 | the wiping of a node | over 59 s, when the run was stopped |

`tools/history` allows 60 s for each node, so seed 9141 might have failed its requirement of progress. The cluster was saturated then, with a backlog of 350,000 to 580,000 commands.
The nodes' logs were not kept, so the cause is not confirmed.

### The simulator

| commit | options | result |
| --- | --- | --- |
| f3e57be5 | `--seed 7100000 --count 3000` | none failed; two left the fault model; a current quorum committed within 1.8 s |
| f3e57be5 | `--seed 7103000 --count 5000` | none failed; one left the fault model; one phase was excused by a second recovery |
| f3e57be5 | `--forks --seed 7200000 --count 3000` | 757 forks; **seed 7201598 failed** |

Seed 7201598 fails with "no progress after trust-disk and force-quorum". Two histories each had half of the voters, and all six voters raised the alarm, as they must. No commit was destroyed.
One non-voter was empty, and so had no alarm. The manual said that "all nodes" raise it, and `resume_as_operator` wipes the abandoned history only if all nodes have. So it omitted that step.
With the condition changed to all voters, the seed passes. The manual now says "all voters". A second reader (a model) checked that change before it was made: the operator takes the step in more runs, and every check is as before.

### Promises without a test

Those that could be tried quickly were tried once, on three nodes at 7aef5387.

| promise | trial |
| --- | --- |
| A connection holds at most 100,000 locks. | A statement locked 100,000 rows, and got 54000 for 100,001. |
| A sequence value exceeds those committed up to `quorate.min_commit_index`. | It held for 300 blocks that alternated between two nodes, beside six other clients. |
| The master runs four changes in steps at once. | Of six concurrent indexes, at most four were past `initializing`, and all were built. |
| A change whose client's node has failed is continued, or undone. | The same statement at another node built the index. Without it, nothing was left after 25 s. The reuse of the earlier work was not observed. |
| The cluster holds at most 500,000 locks. | not tried |
| `quorate_repaired_pages_total` counts repaired pages. | not tried |
| The memory of the backup subcommands does not grow with the database. | not tried |

### Not covered

- A real disk, separate machines, and the second checker's directed episodes at 40,000 a second.
- A checked history with damaged or wiped disks at 40,000 a second.
- The commits after those in the tables.

## The fifth check

Recovery, damage handling, snapshots, request IDs and the dialect all changed after 279b3df, so a reader who wrote none of the code repeated the [audit](audit.md).
**No promise was broken.** No node crashed, diverged or exited without a signal, and every node recovered.

### The promises

Names are those of the [history checker](../docs/fault-tests.md#the-checks).

| promise | checked by |
| --- | --- |
| An acknowledged write survives the loss of any site, and a power loss of all nodes. | `durability`; the benchmark reads every receipt on every node |
| All nodes apply one order, and a command is all or nothing. | `equal_replicas`, `serializability`, `real_time_order`, `connection_order`, `atomicity`; `quorate verify` |
| A read at any node reflects an acknowledged write, or is delayed or refused. | `linearizable_reads`, `read_your_writes`, `committed_results`; the benchmark's reads |
| A request ID takes effect at most once. | `at_most_once`, `repeated_results`, `request_id_reuse`; the benchmark's duplicates; the long writes |
| Overload gives explicit errors. Every job commits or is reported failed. | `failed_commands`, `error_codes`, `jobs`; the benchmark's refused receipts and summaries |
| At most one master commits, and a new one holds every acknowledged write. | `one_master_per_term`, `durability` |
| A node with an old, empty or damaged disk catches up before it votes or answers. | all of them, under those faults |
| Two sites resume after a power loss without the third, and every node serves again. | the benchmark's writes in each second; the checker's requirement of progress |

### Method

On separate machines: six virtual machines with 4 cores each, in three sites with round trips of 10, 40 and 40 ms. The clients ran on a seventh, which no fault hit.
Three databases ran side by side under one schedule of faults, each with 24 recording clients and its own `quorate bench`.

| database | `memory_limit` | `log_retention` | commands a second (in run 1) | further faults |
| --- | --- | --- | --- | --- |
| x | 2 GiB | 256 MiB | 3,000 (6,000) | |
| y | 512 MiB | 64 MiB | 2,000 | |
| z | 1 GiB | 4 GiB | 1,000 (1,500) | random signals, five times as often for the master |

The load saturated the CPUs in run 1, and every run had millions of busy errors, so the times below are those of overloaded machines.
In runs 3 and 4 a further client sent long writes, which count up to a million rows. It retried each with its request ID on random nodes, and checked the running total.

### Results

Counts are sums over the three databases. After each run, `quorate verify` found equal contents on all six nodes of each.

| run | commit | seconds | commands in the histories | histories | acknowledged receipts | long writes | snapshots |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 5c64560 | 610 | lost, see below | **not checked** | 4,100,978 | | 29 |
| 2 | 75e8488 | 610 | 275,727 | all passed | 3,474,023 | | 27 |
| 3 | 493862e with 91093fb, 701d830 and cc92be7 | 490 | 193,509 | all passed | 2,950,052 | 528 | 17 |
| 4 | a19e152 | 340 | 130,224 | all passed | 2,101,516 | 365 | 19 |

Run 3 had the retained page cache and its scheduling, which were then removed. Of its three changes, run 4 has only the bound on a follower's unapplied records.

| fault | run 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| power loss of all nodes; of those, with one site down for over 20 s | 5; 3 | 5; 3 | 4; 2 | 2; 2 |
| power loss of a site; of a node | 2; 1 | 2; 1 | 2; 0 | 1; 0 |
| partitions; of those one-way | 9; 2 | 9; 2 | 9; 2 | 6; 2 |
| a site paused; wiped; rolled back undetectably | 1; 2; 1 | 1; 2; 1 | 1; 1; 1 | 1; 1; 1 |
| SIGKILL; SIGTERM; SIGSTOP of a process, summed over the databases | 55; 20; 19 | 53; 8; 25 | 50; 9; 24 | 40; 8; 11 |
| damaged files in one site, likewise | 12 | 12 | 12 | 6 |

In each run, the rolled-back site and one wiped site at first reached only a site that lagged. That wiped site lost power 5 s after the partition ended.

### Findings

| finding | evidence | state |
| --- | --- | --- |
| The dialect's changes broke the history recorder. | Its final read used `arguments ->> 0`, but `quorate_jobs.arguments` is `TEXT`, and `->>` now needs JSON. That lost the three histories of run 1. A recording of 2 s beforehand would have shown it. | Fixed with a cast. Run 2 repeats run 1's schedule and seeds, at lower rates because x had never drained its backlog. |
| In run 1 the benchmark exited with 1. | It listed only the recorder's planned job failures, which had not been deleted. A query found no other failed job. | A result of the first finding. |
| After a power loss of all nodes with one site down, writes stopped for 7 to 17 s. | That includes 1 to 2 s before the restart, and the wait of 3 s. Two power losses 5 s apart stopped them for up to 25 s. | Like the first check's 6 to 16 s. |
| Two damaged nodes and a killed master stop writes. | For 7 s in run 2, until the master had restarted. Both nodes of site a were fetching snapshots, which left three voters. | As documented. |
| An ordinary power loss with a site down leaves `damaged/tail-*` on that site, which only an operator deletes. | Nodes kept 30 such copies in all, some after a rollback. Those left after run 1 had 9 to 65 MiB each, for at most 105 entries. | Documented. Open: they accumulate, and could hold only the dropped entries. |
| The benchmark reports "3019 elections" where the recorder saw 20 terms. | It subtracts terms, and trusting the disks skips 1,000 (`kTrustTermGap`). | Open. It affects only the report. |
| One of 45 SIGTERMs gave exit status 1. | In run 2 it reached a node that had just failed on a damaged manifest, and was waiting to restart. | Intended by `exit_on_signal`. |

### Not covered

- Commits after a19e152.
- Clock jumps, packet loss, slow or full disks, membership changes, backups, upgrades and the expiry of request IDs.
- More than 6,000 offered commands a second, and databases of several GiB.
- This power loss keeps direct writes and tears no 4 KiB block, so it is milder than a real disk.
