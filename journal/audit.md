# Audit of the promises

By a reader who wrote none of the server and none of the checker. **No run gave a wrong answer.** A [second check](#second-check) found one fault by reading, and missed one limit of progress.
A [third check](#third-check), of 72 minutes on 75e3ebf, found one wrong exit status, and handovers from slow disks that take longer than documented.
A [fourth check](#fourth-check), of 72 minutes on 480be3d, confirmed the fix of the first, and found the causes of the second, which are open.
A [fifth check](promises-check.md#the-fifth-check) covers the changes from 279b3df to a19e152.

## The promises, and what checked each

Names are those of the [history checker](../docs/fault-tests.md#the-checks). "Benchmark" is the checks of `quorate bench`, which ran beside it.

| promise | checked by |
| --- | --- |
| An acknowledged write survives the loss of a site, and a power loss of all nodes. | `durability`; the benchmark |
| All nodes apply one order, and get the same random values. | `equal_replicas`; `quorate verify` |
| A command is serializable, and all or nothing. | `serializability`, `real_time_order`, `atomicity` |
| A linearizable read sees every acknowledged write. | `linearizable_reads`; the benchmark |
| A session read sees all up to its commit index, at any node. | `read_your_writes`; the benchmark |
| Pipelined commands execute in send order. | `connection_order` |
| No reply shows uncommitted state. | `committed_results` |
| A request ID takes effect once, a retry gets the first result, and another command gets 22023. | `at_most_once`, `repeated_results`, `request_id_reuse`; the benchmark |
| Only 40003 and a broken connection leave the outcome open. Overload gives explicit errors. | `failed_commands`, `error_codes`; the benchmark |
| A job commits once or is reported failed. A unique job runs after each command that queued it. | `jobs`; the benchmark's summaries |
| A term has one master, which holds every acknowledged write. | `one_master_per_term`, `durability` |
| A node with an old or empty disk catches up before it votes or answers. No promise depends on a clock. | all of them, under those faults |
| Every node serves again after the faults, and none exits or diverges by itself. | the checker's requirement of progress; the nodes' logs and exit codes |

## On separate machines

Six virtual machines, round trips of 10, 40 and 40 ms, and 30 recording clients and the benchmark on a seventh, which no fault hit. `log_retention` was 256 or 512 MiB,
so that snapshots happen. The checks were unchanged. The procedures were made harder: one append in 499 also counted up to 6.3 million rows, one job in 503 up to
3.3 million, and one append in 1,999 wrote 6 MB of random bytes. The masters' metrics show that they announced long commands.

| run | commit | cores and memory limit | seconds | load a second | commands | terms | acknowledged receipts | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | shortly before c009cfc | 4, 1 GiB | 420 | 8,000 | 52,229 | 19 | 2,993,959 | passed |
| 1 | d83f876 | 4, 1 GiB | 450 | 5,000 | 53,951 | 28 | 2,315,475 | passed, but see below |
| 2 | d83f876 | 8, 4 GiB | 200 | 30,000 | 28,085 | 7 | 5,889,895 | passed |
| 3 | d83f876 | 4, 1 GiB | 450 | 5,000 | 61,136 | 25 | 2,404,163 | passed |
| 4 | d83f876 | 8, 4 GiB | 450 | 8,000 | 68,036 | 14 | 3,943,713 | passed |

Runs 1 to 4 are 26 minutes and 211,208 commands. After each run `quorate verify` found equal contents: on all six nodes, or in runs 2 and 4 on one in each site.

| fault, in runs 1 to 4 | count |
| --- | --- |
| power loss of all nodes | 12; after 3 of them one site stayed down for 22 s, and one came 6 s after a site was wiped |
| power loss of a site, or of one node | 8, 1 |
| SIGKILL, SIGTERM, SIGSTOP of a node | 48, 15, 46; most at random, overlapping the other faults, and four times as often for the master |
| partitions | 19, of which 6 one-way and 1 partial |
| a wiped site; a wiped master; a site rolled back to an old copy | 2, 2, 2; three of the four sites at first reached only a site that lagged |
| clock jumps of 16 s to 2 hours, forward or back | 36 |
| 1% packet loss | about 16 minutes, for 32 s of them with duplication and reordering; in run 1 the nodes used at least 110 MB of datagram copies |
| a site's disks at 30 or 50 operations a second; its links with 200 or 300 ms of delay | 2, 2 |

Run 2 had only power losses and signals. Every exit followed a signal that the test had sent. No log has an error, a failed check or a divergence.

In run 1 the benchmark exited with 1 and ten "wrong answers". All ten were the history checker's planned job failures, which the script deleted too late. It found no wrong
receipt, but it lists only ten failed jobs, so that run does not show that none of its own failed. An attempt before run 0 recorded nothing: the script had not stopped the previous cluster.

## Found, without a broken promise

| finding | evidence | state |
| --- | --- | --- |
| Memory can pass `memory_limit`. | With 1 GiB, nodes peaked at 1,166 to 1,311 MiB while clients asked for results of over 64 MiB: [large-data.md](large-data.md#on-separate-machines). | Fixed: [memory-limit.md](memory-limit.md). No node passed its limit in runs 5 to 8. |
| Log replay dominates a restart. | After a power loss of all nodes, writes resumed in 6 to 16 s, of which 1 to 2 s passed before the restart. In run 4 one node replayed for 22 s, and its neighbour for 6 s. With a site down it was needed, so writes stopped for 30 s. | Open. Checkpoints are about twice as frequent since c2e383e, but a replay still took over 14 s in run 7. |
| A disk at 30 operations a second on the master's whole site nearly stops writes. | 0 to 600 a second for those 12 s in runs 0 and 1, with no change of master. | The master now hands over: [slow-disks.md](slow-disks.md). The [third check](#third-check) timed that. |
| `quorate verify` can wait without limit. | Its cluster was replaced under it by an empty one with the same secret. It printed the same progress line for 8 minutes. | Fixed in a7c790f: it fails if the cluster is replaced, or after 5 minutes without data. |
| Two concurrent copies of a node log RocksDB's "File Deletions Disabled, but already disabled" as a warning. | Runs 0 to 2, on nodes that probably served two snapshots. | Noise. |

## Not covered

After all four checks:

- Commits after 480be3d, and that commit on one machine. There, four campaigns of 150 s with 5,000 commands a second each, seeds 300 to 303, passed on 75e3ebf.
- Backups under faults, and the expiry of request IDs.
- A steady load above 30,000 a second, or since 75e3ebf above 22,000. Retries after an outage passed 60,000 for single seconds.
- A snapshot of several GiB within the checker's 60 s. Run 5a missed that, and later runs wipe the largest databases only while they are small.
- The harder procedures of runs 0 to 4, with long commands and 6 MB rows. Runs 7c and 7f had only 274 slow writes, and 9c and 9f had 244.
- This power loss keeps direct writes and tears no 4 KiB block, so it is milder than a real disk.

## Second check

Three databases side by side, each on six virtual machines, under the same power losses (3 of all nodes and 3 of a site in run 5), partitions, slow disks and packet loss, and their own signals and clock jumps.
One site was wiped and rolled back. New: full disks, damaged files (run 5), a node that does not vote, the removal and return of a voter (5c), and `request_id_retention`, with no ID old enough to expire.
A further client repeated old and recent request IDs without pause, so that each new master got some while it built its key filter. Run 5 is shortly before a22c767, for 560 s, and run 6 is ecde693, for 400 s.

| run | memory limit, peak in MiB | load a second | masters | history | repeated IDs | benchmark's receipts | `verify` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5a | 4,096, 2,771 | 25,000 | 34 | **no progress in 60 s**; record lost | the same | not finished | not finished |
| 5b | 512, 471 | 8,000 | 48 | record lost | 420,136 right | 3,937,880 right | equal |
| 5c | 1,024, 863 | 5,000 | 40 | 151,277 commands passed | 443,652 right | 2,860,298 right | equal |
| 6a | 4,096, 2,910 | 22,000 | 33 | 48,980 passed | 302,636 right | not finished | not finished |
| 6b | 512, 452 | 8,000 | 32 | 86,374 passed | verdict lost | 3,134,966 right | equal |
| 6c | 1,024, 865 | 5,000 | 25 | 99,286 passed | 356,616 right | 2,118,935 right | equal |

So 29 of 48 recorded minutes have a checked history. No process exited unasked, and none diverged. In 5b and 6b the benchmark again listed ten planned job failures, which could hide its own.

| finding | evidence | state |
| --- | --- | --- |
| **A damaged table could hide request IDs from the master**, which would then execute retries again. | The key filter's scan lacked the workaround of b0531f6, so it ended without an error at a table with a damaged first block. In a unit test 84 of 100 stored keys read as absent. Found by reading; not reproduced through a client. | Fixed in fc86801. |
| A large snapshot outlasts the checker's 60 s. | In 5a the last transfer sent 5,204 MiB in 103 s. Earlier ones ended with restarts of either side, or the next disk fault. 6a wipes the site while the database is small, and so does not repeat this case. | Open. Bound by these links, presumably. |
| Restarts that overlap stop writes for long. | At 25,000 a second a killed node replayed for up to 18 s before it voted. With a fault every few seconds, 5a had no writes in 268 of 585 s, and 6a in 125 of 425. | Open, as above. |
| With 512 MiB and 8,000 writes a second, a read of a few seconds can get 40001. | It is the documented "snapshot too old". It ended the final reads of 5b's recorder and 6b's extra client. | The recorder repeats the read: de0b047. |

## Third check

Commit 75e3ebf, with the clients and checks of the second, and six databases side by side. Databases d to f have the settings of a to c, and their own signals and clock jumps.
Run 7 has the length of run 5, 560 s. Run 8 repeats the first 160 s of its schedule with another seed, to pass an hour in all. **All 72 minutes have a checked history, and every history passed.**
All repeated IDs and receipts were right. `verify` found equal contents on all nodes, or in a and d on one in each site.

| run | memory limit, peak in MiB | load a second | terms | commands in the history | repeated IDs | acknowledged receipts | seconds without writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7a | 4,096, 2,978 | 22,000 | 49 | 79,117 | 362,471 | 10,827,093 | 173 of 585 |
| 7b | 512, 453 | 8,000 | 42 | 81,673 | 278,228 | 3,060,614 | 122 |
| 7c | 1,024, 878 | 5,000 | 40 | 149,910 | 630,257 | 2,905,302 | 81 |
| 7d | 4,096, 2,870 | 22,000 | 50 | 90,250 | 383,046 | 10,313,248 | 179 |
| 7e | 512, 453 | 8,000 | 55 | 112,034 | 379,833 | 3,544,589 | 87 |
| 7f | 1,024, 884 | 5,000 | 39 | 116,914 | 412,501 | 2,798,108 | 121 |
| 8a to 8f | each below its peak in run 7 | the same | 73 | 248,808 | 998,552 | 12,857,857 | 8 to 13 of 185 |

| fault, summed over the databases | count |
| --- | --- |
| power loss of all nodes; of a site | 24; 24 |
| partitions | 54, of which 6 one-way and 6 partial |
| SIGKILL, SIGTERM, SIGSTOP of a node | 173, 53, 151; and 20 kills to copy a directory |
| clock jumps of 20 s or 2 hours | 52 |
| a wiped site; a site rolled back; a voter removed, wiped and added | 8; 6; 2 |
| a damaged file; a full disk | 10; 12 |
| a site's disks at 30 operations a second, for 14 s | 24 |
| 40 s of packet loss, duplication and reordering | 6 |

No node diverged or exited unasked. Every critical or error line in a node's log follows a full disk or a damaged file. In 7b and 7e the benchmark exited with 1 for ten of the history's planned
job failures; a query afterwards found no other failed job. In 7f one `add-node` timed out during a power loss of all nodes, and its repeat succeeded.

| finding | evidence | state on 75e3ebf |
| --- | --- | --- |
| **A node exited with status 1 after SIGTERM**, where the manual promises 0. | Once in 53, in 7f. Its snapshot arrived 1.5 s after the signal. `Restarter` turns every restart of a stopping node into a failure, also this one. The next start used the snapshot. | Open. A restart for a snapshot should exit with 0. |
| **The handover from slow disks can take far longer than the documented 4 s.** | In five cases the master stayed for 8 s or more, twice for all 14 s. In 8a it had been master for 2 s, and `kPlacementCooldown` held it for 10. In 7d two other voters were down, so every quorum needed the slow disks. In 7a, 8b and 8c other voters were catching up; the cause is not established. | Open. The cooldown need not apply to a master with a slow disk. |
| With a site cut off, two restarts stop writes until it returns. | For 26, 50 and 25 s in 7a, 7b and 7d. In 7b one of the two was a node's own restart for a required snapshot. | Documented: [recovery.md](recovery.md). |

## Fourth check

Commit 480be3d, with the databases, clients and checks of the third. Runs 9 and 10 repeat the schedules of 7 and 8 with seeds 31 and 32. **All 12 histories, 72 minutes, passed.**
All repeated IDs and receipts were right, `verify` found equal contents as before, and no node diverged, exited unasked or passed its memory limit.
In 9c and 9e the benchmark exited with 1 for ten of the history's planned job failures; no other job had failed. In 9f a snapshot arrived 0.8 s after SIGTERM, and the node exited with 0.

| run | terms | commands in the history | repeated IDs | acknowledged receipts | seconds without writes |
| --- | --- | --- | --- | --- | --- |
| 9a to 9f | 283 | 580,871 | 2,277,270 | 33,675,652 | 66 to 197 of 585 |
| 10a to 10f | 80 | 230,432 | 926,360 | 12,563,562 | 7 to 35 of 185 |

The faults: 24 power losses of all nodes and 24 of a site, 60 partitions, 164 SIGKILL, 63 SIGTERM, 159 SIGSTOP, 53 clock jumps, 8 wiped and 6 rolled-back sites, 2 replaced voters,
10 damaged files, 11 full disks, 24 periods of slow disks and 6 of packet loss.

**Slow disks broke the sentence that `docs/guarantees.md` had on 480be3d**, which blamed a recent change of master or voters that catch up. Each node's metrics were sampled every 0.4 s. All findings are open.

| finding | evidence |
| --- | --- |
| `LogHealth` can miss a saturated disk. It subtracts each flush under 100 ms, counts a long one as 1 s at most, and does not see page reads. | In 9b the master stayed for 10 s, until a SIGTERM: 32 of its 75 flushes took under 100 ms, although it was flushing nearly all the time. In 9e it stayed for 9 s. Neither had a cooldown, and four fast voters were current. 7a, 8b and 8c had no cooldown either and the same low throughput, so this is their likely cause; they have no samples. |
| The handover can end in an election by timeout. | 7a, 8c, 9a and 9e. By reading, `WorkerPool::pause` blocks the consensus thread until the workers finish their page reads. |
| A node with a slow disk can win an election, and then not sequence. | In 10c it had 18,755 entries left to execute. It flushed nothing and made progress, so it counted as neither slow nor unhealthy. Writes stopped for 7 s, until the fault ended. |
| Elections repeat if the quorum needs a slow voter. | Terms 13 to 20 in 9a, and 13 to 17 in 10a. In 9a that voter took 0.5 s to store each vote, and the candidate's timeout has no backoff. |
| A SIGTERM can be lost during a restart. | By reading only: `Restarter` checks `is_stopping_`, flushes the log and calls `execv`. The main thread can consume a signal in between. |

## Defaults

Every caveat in the README, `docs/` and the `--help` texts was reread, and about 120 statements and the files of a node were tried through psycopg and psql, under a umask of 022.
Each fault below was reproduced first, except where the row says otherwise. `tests/drivers/test_safe_defaults.py` covers them.

| with default settings | now |
| --- | --- |
| With autocommit, `SET LOCAL quorate.request_id` succeeded and covered nothing, so a retry would be applied twice. So did a NULL in `set_config`. | 25P01 and 22004. PostgreSQL only warns for the first, but drivers hide warnings. |
| After `DROP USER w` and `CREATE USER w … ROLE admin`, the first user's open connection dropped a table. | It ends with 28P01: see below. |
| In a data directory of mode 755, RocksDB's files under `outgoing/` were readable by all during a backup. They hold recorded results and job arguments. | A node runs with a umask of 077. |
| `serve` deleted an unrelated `outgoing/` in its `--data-dir`. | It refuses such a directory. Refusing every directory with files, as PostgreSQL does, would also refuse one that holds only a log. |
| `dev --directory` overwrote a cluster file from `quorate init`. | Refused. |
| After `SET TIME ZONE 'America/New_York'`, `'2026-04-15 23:30'` was read as UTC, with only a warning. At startup there was none. | `SET` is refused. Startup warns: it cannot refuse, because pgJDBC always sends the JVM's zone. |
| `a INT PRIMRY KEY` and `a TEXT UNIQE` made columns without the constraint, because SQLite takes any words for a type. | 42601 in revision 3, which also catches a missing comma. |
| `MATCH FULL` was accepted. SQLite's manual says that it enforces `MATCH SIMPLE`; no violating row was tried. | Refused for a key of several columns. |
| `'a_b' ILIKE 'a\_b'` was false. | True in revision 3, as in PostgreSQL, whose operator it is. |
| The `psql` command of `quorate dev`, and `pgbench` in `tools/timing`, had the password in their arguments (seen in the output and the code). | A `passfile`, and `PGPASSWORD`. |

Users have no ID, so a connection cannot tell a new password from a new user of its name. The options:

- Closing it whenever the verifier changes would break connection pools at each rotation of a password.
- An ID in the users table and in each command changes two formats.
- Chosen: each process counts the `CREATE USER` statements that it has executed for a name. After a change of the schema version, a connection whose count has
  moved checks its verifier again. Other statements pay one comparison. A statement can still pass while its node has not applied the change, and so can a login
  between the execution and the commit of one command that both drops and creates the user.

Found safe: no password in a node's log, data files, arguments or `quorate_statements`; private files from `dev`; a demoted user's open connection loses its rights at once;
`read_only` cannot write, queue a job or change the cluster. By reading: the control socket of `dev` checks its peer's user, and plaintext SQL is refused off loopback.

Left, and documented:

- SQLite's own results, since the dialect is SQLite's: `1 / 0` is NULL, `LIKE` ignores case and has no default escape, and `format('%I', …)` is NULL.
- A view keeps its translation when its table is dropped and created with other types: `x / y` gave 3.00 instead of 3.50. Refusing that `DROP` would depart from SQLite. Since fixed: see [sqlite-defects.md](sqlite-defects.md).
- The HTTP port has no login. It shows no data.
- A node accepts a secret file that others can read. `init` and the manual's `install` command make them private. It now logs a warning.

## Design

Checked on the whole tree: the include graph; runs of six equal lines; functions, classes and constants of one name in several files; symbols that no object file refers to;
fields that are never read; functions over 55 lines; names of one word. Read line by line: most of `src/backup`, `tools/bench` and the session code of `src/pgwire`, and about half of
`src/sql/dialect`. `src/storage`, `src/execution`, `src/consensus` and most of `src/node` had only the searches.

| found | now |
| --- | --- |
| Nothing checked the order of includes. | `tests/test_include_order.py` reads it from the top `CMakeLists.txt`. |
| `src/sql` and its `dialect/` included each other. | `Value` and `Column` are the dialect's, and it needs only `src/base`. |
| The transport included storage and execution, and linked SQLite, only for their versions. | The node passes `FormatVersions`. The hello's bytes are the same. |
| Two classes were named `Mailbox`. | They stay two: one hands over batches of values, and the other runs callbacks and outlives its consumer. That one is `CallbackMailbox`. |
| Two classes were named `MemoryBudget`. | They share no logic: one fails SQLite's allocations, and the other divides bytes among connections. That one is `ClientMemoryBudget`. |
| The front end had its own copies of three text helpers. | It uses the dialect's. |
| Dead: a parsed isolation level, a decoder that only tests called, an SQLSTATE, three functions of full-text search, and checks in CMake for directories that exist. | Removed. |
| Names such as `resolve`, `advance`, `answer` and `LocalCluster::kill`. | About 20 have a verb and a noun. Methods whose object is their receiver, such as `Log::append`, keep one word. |

No run of six equal lines stands twice. Left: `src/backup` and `src/sql` each wrap the dialect's functions for SQLite, because their errors take different paths; three listeners each resolve their own address.

## A new user

A clean clone, as the user `nobody`, pinned to 2 of 32 CPUs, with the packages already installed. The machine was shared, at a load average of 90 to 240, so the times are upper bounds.
The build ran beforehand on more CPUs, and took 40 CPU-minutes with an empty cache.

| command | time | result |
| --- | --- | --- |
| `make demo` | 49 s; 53 s on 5cd612f | all answers right, after the first two fixes below |
| `make test` | 18 min, of which ctest 80 s | 387 end-to-end tests passed, and 1 failed: the record table below |
| `make test`, on a second clone at 5cd612f | 19 min, of which ctest 69 s | all passed: 23 of ctest, and 429 end-to-end tests |

That user could not open `/dev/net/tun`, so 30 tests that need emulated links were skipped. They ran as root, on 4 CPUs.

| finding | fix |
| --- | --- |
| The demo sized its rate by `hardware_concurrency`, which ignores the affinity mask: 40,000 a second on 2 CPUs. | It counts the usable CPUs. |
| Without `/dev/net/tun` the demo stopped, and named a flag that `make demo` cannot pass. | It says so, and runs without link delays. |
| `make` and `openssl` were not in packages.txt. | Added. All 37 packages whose files the build reads are among those that a simulated installation on an empty system selects. |
| Debian's matplotlib is too old for `plot.py`, and conflicts with Boost 1.81. | The page says where to get it. |
| docs/log-format.md gave version 1 for the peer protocol, and omitted the payload's version. | Corrected. |
| `timing shapes` raised `ValueError` when the logins used up `--seconds`. | It names the cause. |

The examples of the README, of examples/ledger and of docs/ ran, except those of operations.md and backup.md. The benchmarks ran at lower rates, and not the long scenarios.
`test_documented_sql.py` now runs the SQL examples of three pages.

On 480be3d, as root and pinned to 2 CPUs, `make demo` took 56 s and `make test` passed in 28 minutes, with the other CPUs busy. `.ci/run` passed on a clean clone in 8 minutes on 30 CPUs.

### Tests that failed by chance

Each unit test program ran 20 times on 4 contended CPUs, half of them shuffled, and half with random stops of up to 400 ms. After the fixes, all but the simulator's ran 12 times more without a failure.
The end-to-end tests ran with 5 and with 10 workers on those CPUs; `make test` would start one.

| test | cause | evidence | change |
| --- | --- | --- | --- |
| `ParallelExecutionAndReplayAreSerializable` | Both engines share the process's pool of changed pages, so the follower's could give the master 53000. | 7 of 200 runs failed; now 0 of 200 | The master has a larger cache, and so a larger limit. |
| `test_node_whose_record_table_fails_an_assertion…` | The test raised `ValueError` on a table file without a metaindex. The kill had presumably interrupted its flush. | once | It still damages every complete table. |
| `test_goodput_returns_unaided_after_a_retry_storm` | It gave 1,200 as the peak of a link that carries about 450, so the later "normal" load and its resends nearly filled the link. | 7 of 10 contended runs; 0 of 4 at a raised priority | "No write is abandoned" is checked at 450, and all else at both rates. At 600, 1 of 8 still failed. A bound of half at 1,200 failed too. That made it less strict, so the assertion was restored: [review.md](review.md#changed-tests). |
| `test_dev_leaves_nothing_behind` | Under `nohup` the cluster inherits an ignored SIGHUP. | always, under `nohup` | Clusters start with default signal dispositions. |
| `test_slow_read_that_spans_checkpoints…` | The writes took over 30 s, so the read ended at the default time limit, with 54000. | once, with 5 workers | The reader has a `statement_timeout` of 1 h. The assertions are unchanged. |
| two tests of announcements in `EngineTest` | Two commands had to overlap. One test would otherwise loop for ever. | by reading | Up to 10 rounds, with the invariants checked in each. |
| `test_status_describes_the_node` | It waited for the commit index, and asserted the applied index. | by reading | The reverse. |
| tests of the shared cluster | Placement could move the master during a test. | by reading | It has a preferred site. |
| `test_idle_block_is_ended` | The error could arrive before the notice handler was set. | by reading | The handler is set first. |
| `test_node_without_a_quorum_accepts_logins…` | A write gets 40003 while the node still knows a master. | by reading | It waits until the node knows none. |
| `test_block_resumes_after_a_timeout` | The timeout of 50 ms also covered `ROLLBACK TO`. | by reading | 1 s. |

Still dependent on time:

- With 10 workers on 4 CPUs, `quorate backup` and `verify` each once found no node of a healthy cluster. They allow about 3 s for that, at nice level 10, which is the suspect.
- The retry storm's verdict has a deadline of 1 s, and tests that assert no election need nodes to be scheduled within 350 ms.
- `test_retry_joins_the_attempt_in_flight` and `test_unrelated_commits_pass_a_slow_command` need the client to act while a long command runs.

## Assumptions

The code was read against what it relies on: SQLite 3.40.1, RocksDB 7.8.3 and OpenSSL 3.0, as Debian 12 has them. The faults came from one source that earlier reviews
had not used, the libraries' *later* release notes. "Read" means compared with the reviewer's knowledge of the named source, and not run.

### Mismatches

| assumption | source | evidence | now |
| --- | --- | --- | --- |
| A RocksDB iterator that meets a damaged block reports it. | RocksDB pull request 11782 | With the first block of a level's second table damaged, a scan returned without an error. Jobs and `verify` use such scans; a level has two tables from 64 MiB on. | `ignore_range_deletions` avoids that path. `ScanReportsADamagedFirstBlockOfALaterTable` failed before. |
| `ON CONFLICT` keeps indexes right. | SQLite 3.45.2's notes | `REPLACE` with two clauses for one key left 2 rows in the table and 3 in its index. | Refused. |
| A subquery honors `DISTINCT` with `OFFSET`. | SQLite's forum | `(SELECT DISTINCT x … ORDER BY x DESC LIMIT 1 OFFSET 3)` of three values gave 1, not NULL. `EXISTS` ignored `DISTINCT`. | Wrapped in `SELECT * FROM`. |
| `min` and `max` honor `FILTER` in a sliding frame. | forum post e9126d554a | They returned filtered values. | `EXCLUDE NO OTHERS` is added, which computes each frame anew. |
| A view's subquery column survives a `LEFT JOIN`. | forum post 402f05296d | It was NULL in every row after the first without a match. | The column is copied through `ifnull` or `CAST`. `OFFSET 0` would have stopped the push-down of conditions. |
| `RIGHT JOIN` keeps its rows. | forum posts f3f546025a, 96cd4a7e9e | `a JOIN b ON false RIGHT JOIN c` was empty. | Constant conditions become subqueries. |
| A join honors its collation. | forum post 0846211821 | Under `RTRIM` it found 0 of 500 rows. | Bloom filters are off, for every revision. The cost to large joins was not measured. |
| A new data directory is durable, and so are the files of `quorate init`. | fsync(2) | Only the last new level was flushed, and the keys not at all. Read; no test. | Both are flushed. |

The SQLite results were compared with 3.54.1, on 22 hand-picked cases of which 17 differed. The changes of translation form dialect revision 3, tested in `sqlite_defect_test.cc`.
Four defects remain and were listed in the manual, and a fifth concerns `UNION ALL` of a text and an integer. **The sample is not complete: the root
cause is the age of the library.** A newer SQLite would change the peer handshake and the results of logged statements, so it needs an upgrade path of its own.

### No mismatch

| assumption | source | verdict |
| --- | --- | --- |
| The page at 1 GiB is never used, free, or read by a copy. | SQLite's file format, 1.4 | Read. A unit test covers the allocator and the checkpoint. |
| Page numbers stay below 2^30, and offsets have 64 bits. | `SQLITE_MAX_PAGE_COUNT` | Read. None comes near 2^31. |
| SQLite takes an empty trunk page itself, leaves six entries of a trunk unused, and ignores reserved bytes. | file format, 1.3.4 and 1.5; `btree.c` | Read. |
| Zeros at offset 24 make SQLite drop its cache, and the header's page count is valid. | `pager.c`; file format, 1.3.7 | Read. |
| The page cache may discard pinned pages in `xTruncate`, and replaces a key in `xRekey`. | `sqlite3_pcache_methods2` | Read. |
| SQLite's own randomness reaches no result. | rowid allocation; duplicate column names | Both are handled. Seven equal column names were run. |
| Without a WAL, `atomic_flush` keeps both column families at one apply, and a checkpoint copies one version. | RocksDB's change log to 7.10 | Read. The two known faults need parallel flushes or merged memtables, which are off. Nothing is ingested. |
| A failed flush or compaction fails later writes, and a store that lost its tail is noticed. | RocksDB's error handler | Read. The replica refuses records that end before its checkpoint. |
| A peer without the key cannot connect in either role, and a reflected connection is refused. | `SSL_CTX_set_psk_*`, `SSL_CTX_set_verify` | Read. Only TLS 1.3, no trusted certificate, and the hello names both ends. |
| A datagram nonce is never reused; a client's error does not reach another through the thread's queue; a retried write keeps its bytes. | RFC 5116; `SSL_get_error`, `SSL_write` | Read. |
| `fdatasync` covers the size and blocks from `fallocate`; renames are followed by a flush of the directory. | fsync(2) | Read. |
| A failed flush is not retried as if it had lost nothing. | fsync(2) | Read. The error is kept, the process restarts, and the log and pages bypass the page cache. |
| Short writes, also asynchronous ones, `EINTR`, `SIGPIPE`, `SIGXFSZ` and descriptors across a restart are handled. | write(2), io_submit(2), execve(2) | Read. |
| Start-up, SCRAM with channel binding, errors up to `Sync`, `COPY`, and binary dates and decimals. | PostgreSQL's protocol chapter | Read; some values were run in both formats. |

### Left

- A query can compute text that is not UTF-8, such as `char(55296)`, and the client gets those bytes. A `TEXT` column refuses them.
- OpenSSL does not renew a TLS 1.3 key. RFC 8446, 5.5 advises it after about 360 GB, which a busy peer connection passes within days. The margin of confidentiality shrinks slowly.
- RocksDB's rate limiter can lose a wake-up (its issue 11742). By reading, that needs three writers at the limit at once. Not reproduced.
- RocksDB refuses a file system without `O_DIRECT`, although the log and the pages would accept it. Not run.

## Sanitizers

**No sanitizer found a memory error, undefined behavior or a race. Neither `make sanitize` target has passed in one piece.** Both ran at once, at idle priority, on 12 CPUs of a
machine whose load average was 100 to 240. `ctest` and `pytest` were started separately. The sqllogictest corpus was left out.

| build | commit | unit tests | end-to-end tests |
| --- | --- | --- | --- |
| address, undefined | 19287e8 | 22 of 23 programs; the other had the new test of scans without its fix | 414 passed and 4 failed, in 26 minutes |
| thread | 78491ad | 22 of 23; the single-threaded simulation was stopped after 10 minutes, and is now excluded | 402 passed and 13 failed; stopped at 96% after 30 minutes |

| finding | now |
| --- | --- |
| Undefined behavior in a node wrote no report file: GCC's runtime needs `print_summary=1`. The run above lacked it, and would have shown only a node that exited. | Set, and checked with a program that overflows. |
| Two tests compared peak memory, which includes shadow memory. | That check is skipped under a sanitizer. |
| In two tests an endless statement met its 30 s limit. | It has an hour, and each other write has 30 s. Both pass under the sanitizer that they had failed with. |
| `test_master_fails_between_announcement_and_entry` queried a node that may fall 2 s behind after it has served. | It waits for that node's applied index, and passes under the thread sanitizer. |
| `test_goodput_returns_unaided_after_a_retry_storm` failed in both builds, and at one of its two rates in a rerun. | Open. It assumes that the link is the bottleneck. |
| Under the thread sanitizer, nine more tests met a timeout, a count that needs speed, or an unknown outcome. Four of them take a snapshot. | Open. Lack of CPU is likely, but they were not rerun on a quiet machine. |
| Under the thread sanitizer, two tests of followers that crash timed out. Three report files show a `SIGSEGV` whose address is the process's own ID, as when a test sends it. | Open, and not diagnosed. |

`make sanitize-address` then ran in one piece on 480be3d, on 30 CPUs, in 17 minutes. It wrote no report. All unit programs and 527 end-to-end tests passed, and one failed:
`test_node_that_is_far_behind_refuses_clients_instead_of_holding_them`, which also failed in 1 of 12 repeats. Replay was so slow that the node took an optional snapshot, and its restart closed the test's
connection. The estimate was inflated fourfold by a burst that had already ended. The commit rate is now taken over the last 1 to 2 s instead of the whole backlog; the test is unchanged. The thread sanitizer has not run again.

`tests/thread_sanitizer.supp` has one line, `race:librocksdb.so`. It also hides races in the memtable and the compaction filter, whose stacks pass through RocksDB. Those were read instead:
one has a single writer, and the other a mutex. It stays, because only an instrumented RocksDB would allow a narrower one.
