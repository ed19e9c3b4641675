# Reviews

## Datagram copies, backup and installation

**Datagram copies: no fault found.** Each direction of each connection takes its key from the TLS exporter, under its own label, so a
reconnect or a restart has new keys. The nonce is the stream offset, which the encoder checks to increase. One offset, `delivered_offset_`,
decides what both TCP and the copies deliver, so a replayed block is dropped. A decoder holds at most 8 MiB. `datagram_fuzzer` ran
4.75 million inputs in 91 s under AddressSanitizer and UBSan without a finding. Shard headers are not authenticated: someone who sees a
stream ID can spoil its copies, which leaves the speed of TCP alone.

**Backup and import.** 31 SQLite files, written as Django, Rails and people write them, went through import and export and were compared.

| found | now |
| --- | --- |
| Import changed a generated column without a word: `p / q` of `NUMERIC` columns was 3 in the file and 3.5 afterwards. | Each generated value is compared, and a change beyond a double's rounding error is refused. |
| `restore --archive "" --until-index 999` succeeded at the backup's index, as after an unset shell variable. | Empty option values are refused. |
| The examples restored into `/var/lib/quorate`, but the unit runs on `/var/lib/quorate/NODE`, where the nodes would form an empty cluster. | The examples match the unit, and a node refuses an empty directory inside a data directory. |
| With the cluster file of `quorate dev`, `verify` and `backup` dialed the emulated addresses on the real network. | They join the first node's namespace, through a link beside the cluster file. A key in that file would stop earlier binaries. |
| `user_version` was dropped silently; a value over 64 MiB was refused without its table; `export --output DIR/` failed only after the copy. | Each has a message. |
| The `psql` command of `quorate init` broke on a directory name with a space. | It uses a relative path. |

Left as it is:

- Imported views, triggers and defaults take the dialect's meaning, which the import cannot compare. The manual says so.
- One restored voter and two empty ones form no cluster, which is safe, but log no reason. Two restored voters and one empty one form it.
- `quorate archive` accepts a directory that holds other files, such as a backup.
- A double-quoted string in a `DEFAULT`, which SQLite tolerates, is refused by the import.

## SQL, the wire protocol and retries

**Shared plans.** `tests/drivers/test_shared_plans.py` runs each statement twice through libpq, once with an inner comment of 8 KiB, which keeps it
from sharing a plan. Its first version put the comment in front and found nothing, because a leading comment does not count towards that size. With the
comment inside, 19 statement patterns, 19 column types and 53 literals gave about 200 differences, with two causes:

- A string before any `::` became a parameter. After a cast to `TEXT` or `VARCHAR`, a parameter is converted further by other rules than a constant:
  `2 * i > '5'::text` returned other rows, `'1.50'::text::numeric` stored `1.5` in a text column, and errors lost their position.
  Now only the casts that drivers write (dates, times, `UUID`, `BYTEA`) are shared.
- In `INSERT … VALUES (' 5') UNION ALL SELECT 1.5` the parameter took its type from the other row. Such statements now keep their literals.

After that, 35 patterns with every column and 56 literals gave no difference. The committed test takes a sample. None of the differences depended on a
cache, so replicas could not have diverged.

**Request IDs.** A `NUMERIC` parameter for a text column stays text, to keep its trailing zeros. So `1E+3` in text format and `1000` in binary had
different fingerprints, and the retry got 22023. It is now normalized first.

**Temporary files** had no limit. They now get `memory_limit` bytes of disk, for each statement and for all together. A fixed size would have been too
small for `CREATE INDEX` on a large node, whose limit on changed pages grows with `memory_limit`. The wrapper has no memory mapping, so that every byte
passes through `xWrite`; what that costs a large sort was not measured.

**Read without finding a fault.** Joined retries: the key is the whole encoded command with its user, blocks never join, and an error sends the retry to
the master. Memory pools: a follower's lease has no limit, and a preparation that meets one is executed again. `quorate_statements` showed no value from
any kind of literal, cut-off literals and passwords included.

**Left.**

- SQLite plans `x = 0` and `x = 1` with another selectivity than `x = ?`, so a shared plan may order the rows of a query without `ORDER BY` differently
  from the literal statement. All nodes choose alike. Not reproduced.
- A view's column without an alias is named by its translated text, such as `instr('a','a')`.
- An ID that `enqueue_unique` returned in a block can go from `committed` or `failed` back to `pending`, and a failed job's record is then lost. Since fixed: see [dialect-revisions.md](dialect-revisions.md).

## Execution, consensus and storage

The changes since 044ddde were read for broken promises, hangs, unbounded memory and cost on short commands. Two hangs had one cause:
followers apply no time limit, so work that finished on the master may run for ever on an older snapshot. Each stops every follower that meets it, and so all commits.

| fault | test in `engine_test.cc`, which hung before the fix | fix |
| --- | --- | --- |
| An entry names its dependency only within 1,024 indexes. The earlier replayer started entries only within 256 of the installed index, but the new schedule started any entry of a decoded batch. | `EntryWithADistantDependencyDoesNotRunOnAStaleSnapshot` | No entry starts more than `kMaxDependencyDistance` ahead. |
| The installer waited without a bound for a preparation, whose snapshot can be older than the last write to what it reads. | `FollowerAbandonsAnEndlessPreparationOnAStaleSnapshot` | While the installer waits, the preparation validates its reads so far every 100 ms, and stops if one is stale. |

Options rejected for the second, by reasoning and without measurement:

- A time limit on preparations stalls commits for that long, and discards the preparation of a command with a longer `statement_timeout`.
- Comparing the snapshot with the entry's dependency discards good preparations, because slot collisions make a large read set's dependency too high.
- Executing the entry beside the preparation doubles its memory, and the overlay pool may then refuse the preparation.

`test_slow_follower_keeps_every_node_within_its_memory_limit` failed at a `memory_limit` of 256 MiB. The highest peak of any node, with five clusters at once on a shared machine:

| version | MiB, one figure a run |
| --- | --- |
| 044ddde | 227 |
| with the heap reserve and without purging | 263 (alone), 265, 265 |
| the same with `dirty_decay_ms:1000` | 241 |
| the same with `thp:never` | 218 |
| chosen: `PR_SET_THP_DISABLE` below a limit of 512 MiB | 220, 234, 244 |
| a limit of 512 MiB, with huge pages | 444 |

The `prctl` works with any allocator and leaves larger nodes as they were. Its cost in TLB misses on small nodes was not measured.

The thread sanitizer reported nothing in `execution_test`, `test_long_commands.py` and `test_request_id_retention.py`.

Left:

- Under the thread sanitizer `test_master_fails_between_announcement_and_entry` fails: the restarted node reports `can_serve` and then refuses a connection as not caught up.
  It was about 430 entries behind, so the lag detector's 2 s rule is the likely cause.
- A finished attempt that waits for followers, or for its own entry, still holds its written pages, but its lease of the overlay pool has ended.
- The conflict table's history, up to an eighth of the page cache's size, is not charged to that cache.
- A parked task notices its deadline or a cancellation only when the reservation that it waits for is released.
- `~RequestReclaimer` waits for a running compaction of all request records.

## Catch-up, memory limits and overload (since 19287e8)

A review by someone who wrote none of the changes. The machine was shared, so the times only steer.

### Faults fixed

| fault | how it was seen | fix |
| --- | --- | --- |
| `json_valid` ignores a failed allocation. Past the working memory limit it returned 0 for a valid document. By reading, a follower that ran such an entry ahead, at a sixteenth of the limit, would have refused it. | An array of 2.5 million elements gave 0 with a `memory_limit` of 256 MiB, and 1 with 1 GiB. | Any refused allocation fails the execution, whatever SQLite returns. |
| A follower that still served clients restarted on an optional snapshot, and so closed their connections. | Two of the four failures below. The log had about 100 entries. | No snapshot is proposed until the lag detector refuses clients. |
| Dozens of long commands on 2 CPUs delayed heartbeats past the election timeout. | See below. | Long tasks take turns, one on each CPU. |

### Long tasks and heartbeats

A worker in a long task does not count toward its pool's concurrency, so a master ran up to 32 normal commands at once, and a follower up to 48.
The table counts passes of `test_overload_gives_busy_errors_that_have_no_effect`, with several copies of the test pinned to the same 2 CPUs.

| design | 1 copy | 2 copies | 4 copies |
| --- | --- | --- | --- |
| no bound | 2 of 2, in 17 s | 3 of 6 | 0 of 4 |
| slices of 2 ms that start at a limited rate | | | 1 of 4 |
| chosen: a fair semaphore with a permit for each CPU, released every 2 ms | 2 of 2, in 21–22 s | 6 of 6 | 4 of 4 |

The rate limit was a wrong guess: it assumes that the process gets its CPUs. When it does not, woken threads accumulate in the run queue as before.
A lower scheduling priority was not tried: an unprivileged thread cannot raise it again, and workers hold locks that the network thread needs.
A task's first 2 ms need no permit, so short commands never wait. The effect on the benchmark's rebuild jobs was not measured.

### Changed tests

Every changed assertion, limit, timing and workload in `tests`, the unit tests and the benchmark's fault, job and overload scenarios was read.
The history recorder now repeats its final read after 40001, within the same 60 s, which weakens no check.

- **Less strict:** `test_goodput_returns_unaided_after_a_retry_storm` checks that nothing is abandoned after the storm at 150 commands a second, formerly 400.
  That is not restored. At 400 the link is about 90% full, and clients resend after 100 ms and give up after 1 s, so the verdict depends on the scheduler (audit.md has the counts).
  A deterministic check needs simulated time for the link, the clients and the nodes together. Recovery at that utilization was then unchecked.
  **The assertion is back at both rates.** On 480be3d it passed 20 of 20 runs, ten at a time, four of them pinned to 2 CPUs. On heavily contended CPUs it can still fail.
- **Slightly less strict:** two tests of announcements in `EngineTest` allow 10 rounds for an overlap. `test_master_fails_between_announcement_and_entry` waits for the restarted node to apply both reports.
  `test_node_without_a_quorum_accepts_logins_for_session_reads` waits until the master is forgotten. Their assertions about data are unchanged.
- The others are as strict or stricter.

### Left

- SQLite's Bloom filters are off for every dialect revision. An entry of 19287e8 whose join under `COLLATE RTRIM` lost rows has another digest when it is replayed.
- During a rolling upgrade, a node of 19287e8 executes a statement of revision 3 as revision 2. Where the two differ, it diverges and takes a snapshot.
- A failure of `io_setup`, as when `fs.aio-max-nr` is used up, fails the checkpoint.
- A follower has no memory limit for the next entry, so a `memory_limit` below the master's does not bound its resident size.
