# Fifth check of the promises

Recovery, damage handling, snapshots, request IDs and the dialect all changed after 279b3df, so a reader who wrote none of the code repeated the [audit](audit.md).
**No promise was broken.** No node crashed, diverged or exited without a signal, and every node recovered.

## The promises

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

## Method

On separate machines: six virtual machines with 4 cores each, in three sites with round trips of 10, 40 and 40 ms. The clients ran on a seventh, which no fault hit.
Three databases ran side by side under one schedule of faults, each with 24 recording clients and its own `quorate bench`.

| database | `memory_limit` | `log_retention` | commands a second (in run 1) | further faults |
| --- | --- | --- | --- | --- |
| x | 2 GiB | 256 MiB | 3,000 (6,000) | |
| y | 512 MiB | 64 MiB | 2,000 | |
| z | 1 GiB | 4 GiB | 1,000 (1,500) | random signals, five times as often for the master |

The load saturated the CPUs in run 1, and every run had millions of busy errors, so the times below are those of overloaded machines.
In runs 3 and 4 a further client sent long writes, which count up to a million rows. It retried each with its request ID on random nodes, and checked the running total.

## Results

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

## Findings

| finding | evidence | state |
| --- | --- | --- |
| The dialect's changes broke the history recorder. | Its final read used `arguments ->> 0`, but `quorate_jobs.arguments` is `TEXT`, and `->>` now needs JSON. That lost the three histories of run 1. A recording of 2 s beforehand would have shown it. | Fixed with a cast. Run 2 repeats run 1's schedule and seeds, at lower rates because x had never drained its backlog. |
| In run 1 the benchmark exited with 1. | It listed only the recorder's planned job failures, which had not been deleted. A query found no other failed job. | A result of the first finding. |
| After a power loss of all nodes with one site down, writes stopped for 7 to 17 s. | That includes 1 to 2 s before the restart, and the wait of 3 s. Two power losses 5 s apart stopped them for up to 25 s. | Like the first check's 6 to 16 s. |
| Two damaged nodes and a killed master stop writes. | For 7 s in run 2, until the master had restarted. Both nodes of site a were fetching snapshots, which left three voters. | As documented. |
| An ordinary power loss with a site down leaves `damaged/tail-*` on that site, which only an operator deletes. | Nodes kept 30 such copies in all, some after a rollback. Those left after run 1 had 9 to 65 MiB each, for at most 105 entries. | Documented. Open: they accumulate, and could hold only the dropped entries. |
| The benchmark reports "3019 elections" where the recorder saw 20 terms. | It subtracts terms, and trusting the disks skips 1,000 (`kTrustTermGap`). | Open. It affects only the report. |
| One of 45 SIGTERMs gave exit status 1. | In run 2 it reached a node that had just failed on a damaged manifest, and was waiting to restart. | Intended by `exit_on_signal`. |

## Not covered

- Commits after a19e152.
- Clock jumps, packet loss, slow or full disks, membership changes, backups, upgrades and the expiry of request IDs.
- More than 6,000 offered commands a second, and databases of several GiB.
- This power loss keeps direct writes and tears no 4 KiB block, so it is milder than a real disk.
