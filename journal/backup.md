# Backups, restores and verification

## A snapshot is not yet a backup

The snapshot transfer gives pages at a checkpoint C and records at some index R >= C. A node closes that gap with the log before it serves. A restored
cluster has no log to take it from, and would answer a retry as done while the row is missing.

| option | verdict |
| --- | --- |
| Store the batches from C to R, and replay them at restore | The backup cannot be verified or exported as it is, and depends on the SQLite version. |
| Export the records at exactly the checkpoint | Needs the apply thread to wait for a RocksDB flush. |
| Fetch the batches, replay them in the client, and checkpoint | Chosen. The node only gains a request that reads its log. |

The same offline engine then serves the restore to an index, the backup of a stopped node, and verification.

A node serves its log only up to min(commit index, flushed index). Truncation is asynchronous, so above the flushed index the disk may still hold a deposed
master's batches at indexes that have committed.

## The new cluster's ID

Each node is restored by itself, so nodes cannot agree on a random ID beforehand.

| option | verdict |
| --- | --- |
| ID 0, as in a new cluster | A restored node adopts the old cluster's ID, and nodes from different backups at one index diverge silently. |
| A hash of the backup | Two restores of one backup are one cluster, with conflicting logs. |
| A token that the operator passes to each restore | One more thing to get wrong. |
| Upper half a hash, lower half drawn by the first master | Chosen: four changed lines in consensus. |

A restored disk stays *suspect*, so the cluster forms only with all voters, and a restore that replaces one node of a running cluster does not vote twice.

## Verification

This method now serves only small databases: see [differential-sync.md](differential-sync.md#verification).

A reader's snapshot is cancelled after it has delayed a checkpoint for 10 s, and a scan takes minutes.

| option | verdict |
| --- | --- |
| Compare key ranges, each at its own index | Not one index. Needs a hook in the apply thread, and key ranges for every kind of table. |
| Keep overwritten pages on disk for an old snapshot | New machinery in the page store, for a rare operation. |
| Each node copies itself locally | Doubles each node's disk use, and runs a second engine within its memory limit. |
| The client copies each node and rolls all copies forward to one index | Chosen. No new code on the nodes. It costs one copy of each node in network traffic and scratch space. |

Request IDs before the request horizon are left out, because each node removes them at its own time.

## Archiving

A setting on the nodes would put an archive on each node's own disk, and leave the operator to merge them. `quorate archive` is a client instead: it is off
unless it runs, lives on another machine, and follows any node. Batches carry no time, and adding one would change the log format, so each segment records
between which two times its batches committed. A restore to a time refuses where that interval starts more than 5 s before the target.

## Import and export

Copying the source's pages cannot work: the page size, the reserved bytes and the stored definitions all differ. Sending the rows as commands fails on
cyclic foreign keys, and rounds values silently. So definitions go through the executor, and rows go straight to SQLite
on the page store, after a check that conversion changes no value.

An export that only drops the users' table would keep verifiers in free pages, and its views would call `quorate_sum`. Rewriting those calls to `sum` gives
0.30000000000000004 for 0.30, so such views are materialized.

## Versions

The hello had only the protocol and SQLite versions. When log payloads went to version 2, it still admitted a node that reads only version 1, which by its
code would store the batch and then fail at every start. The hello now also holds the payload, page store and record store versions.

## Costs

`tests/backup/measure_costs.py --rate 2000`, three nodes, one run each. The machine was shared, with a load average of 100 to 300 on 32 cores, so only
CPU time and memory mean much.

| subcommand | 235 MiB: wall, CPU, peak memory | 941 MiB: wall, CPU, peak memory |
| --- | --- | --- |
| `import` | 16 s, 6.4 s, 363 MiB | 153 s, 23 s, 369 MiB |
| `restore` | 1.0-1.5 s, 0.3-0.8 s, 62 MiB | 7-21 s, 1.3-1.6 s, 59 MiB |
| `backup` | 34 s, 4.1 s, 95 MiB | 135 s, 18 s, 119 MiB |
| `export` | 53 s, 6.9 s, 232 MiB | 62 s, 26 s, 187 MiB |
| `verify` | 135 s, 25 s, 342 MiB | 100 s, 60 s, 365 MiB |

A source's snapshot thread used 4.4 s of CPU for one copy of the larger database. Every answer was right in every run.

The effect on the burst's latency is not known yet. At 10,000 commands a second this machine gave a goodput of 1,273 without a backup and 781 with one. At
2,000 a second, two of the six runs held the rate, and the one with 8 idle cores had a p99 of 25 ms while an export ran. The default of 100 MiB a second
is therefore a guess: half the rate of catch-up, and above the 64 MiB a second at which checkpoints start.

The copy's target flushed three times for each MiB, two of them to save its progress. It now saves that once in 16 chunks; the gain was not measured.

## Waits without a limit

`verify` never ended if its cluster was replaced. A retry opened a session on the new node, and the snapshot receiver then polled for a checkpoint at an
index of the old cluster. Had the new cluster been past that index, `backup` would have copied it without a word.

| option | verdict |
| --- | --- |
| One timeout for the whole command | Any value is too short for some database. |
| A limit in the receiver | A node that catches up should wait. It would also report a replaced cluster late, and not at all if the index is reached. |
| Compare the cluster ID around each attempt and in each read of the log, and fail after 5 minutes without data | Chosen. No test waits for the 5 minutes. |

The archiver had the same fault in another form: it warned for ever, and could take the new cluster's log start for a gap in its own archive.

With all six nodes stopped by `SIGSTOP`, `status` ended after 1 s, `backup`, `export`, `verify` and `archive` after 3 to 4 s, the membership commands at their timeout,
and `bench` after 37 s. On saturated CPUs those 3 s were too few for healthy nodes, so a search that finds no node, or lacks a named one, now has three rounds.

One wait is left open: a copy whose `--max-rate` is below the node's checkpoint rate reports progress and never converges. A bound on the received bytes would need the size of the
records, which the source does not report.

## Interruption

`SIGINT` left a copy of each node in `/var/tmp`. Removing the files from a signal thread would race with the threads that write them, so the signal sets a flag, and the progress
reports and SQLite's progress handler throw. On 141 MiB the exit took 0.06 to 0.4 s, but 4 s during the import's `quick_check`. A second signal ends the process at once.

## Copies that were stale, or impossible

A deposed master reports `is_master` until it resigns, so its commit index bounded nothing. The client now polls a linearizable read barrier on every node that
answers, and takes the first index. A blocking request would have stalled the source's one snapshot thread for 5 s whenever no master exists. The online copy without
a master is gone: its warning is easy to miss in a scheduled job, and `--data-dir` serves a disaster better.

SQLite's `quick_check` evaluates virtual columns and judges values by their affinity, so it refused valid databases. Checksums now decide whether a backup is
sound. Plain SQLite would export a damaged last overflow page as a wrong value, so checkpoints are read through a VFS that checks them. The export ran with
`journal_mode = OFF`, under which a failed statement cannot be undone; each object now has a transaction of its own.

The first three random schemas all had rows without their foreign key's parent, which the cluster had accepted and `import` refused. An export of a damaged database
has such rows too. So an export carries an `application_id`, for which `import` only warns.
