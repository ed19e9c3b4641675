# The documents disagreed in ten places

**Found by** an independent reader who listed the promises of 2843095 (a model). The cause was mostly a fact that stood on two pages, of which a later change updated one.

| disagreement | what holds, and where it stands |
| --- | --- |
| A value that does not fit is "never changed", yet 1.5 becomes 2 in an `INTEGER`. | PostgreSQL's assignment casts apply: [sql.md](../../docs/sql.md#types). |
| A master leaves a slow disk at 50 or at 100 ms. | 50 ms: [guarantees.md](../../docs/guarantees.md#the-protocol). |
| Any other format version is refused, yet older ones open. | Stored data may be older, and a peer may not: [log-format.md](../../docs/log-format.md). |
| Empty nodes form a cluster, yet none forms after all have lost their data. | Directories that an operator has emptied do; missing mounts and damage do not: [configuration.md](../../docs/configuration.md). |
| All nodes need one `memory_limit`, yet it changes by a rolling restart. | Meanwhile each host needs memory for the larger value: [limits.md](../../docs/limits.md#memory). |
| A stop checkpoints "for up to 7 s", yet an upgrade assumes that it finishes. | [The code was wrong](clean-stop-leaves-log.md). A stop that cannot finish now warns, and the upgrade's steps say what to do. |
| The backup tools' memory does not grow with the data, yet it did between 0.1 and 1 GiB. | Their caches fill, and then it is constant. With 2 and 6 million rows of 500 bytes and an index, `import` peaked at 204 and 205 MiB, and `export` at 174 and 173. [backup.md](../../docs/backup.md) also names the two failures that keep their output. |
| `TIME` is enforced, yet an imported `TIME` column takes any value. | The import keeps SQLite's meaning of that name: [backup.md](../../docs/backup.md#start-from-a-sqlite-file). |
| 22023 means "a different command", yet an identical retry of a block gets it. | It means that an earlier attempt has finished: [commands.md](../../docs/commands.md#request-ids). |
| Unlisted functions are refused, yet `hex` and `enqueue` work. `/status` has `alarm` on one page only. | Only PostgreSQL's unlisted functions are refused. Both pages have `alarm`. |

limits.md also still excepted very large jobs from `memory_limit`, although [blob files](../memory-limit.md) had removed that case. `test_large_jobs_fail_while_compactions_lag` checks it.
