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
