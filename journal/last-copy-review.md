# Review of the paths that delete, truncate or replace stored data

The question: can any path remove the last copy of an acknowledged write, or serve an older database as current? The review started from every call that
removes, renames or truncates a file, and from the callers of `truncate_after`, `reset` and `trim_prefix`, and then compared them with [the design's list](last-copy.md).

## Found and fixed

Each has a test that failed before its fix.

| sequence | result before | fix |
| --- | --- | --- |
| Write, kill a single node, delete `log/`. | It served its checkpoint as current. | An empty log that once held commits sets `has_lost_commits`. Consensus had that check, but replay reset the log to the checkpoint first. |
| Three nodes: c is down, a and b commit and die, b loses `log/`, b and c start. | They trusted b's disk, and served without the write. | The same. |
| As before, but b is rolled back undetectably, and a returns later. | If a had died before it recorded the commit, it truncated the only copy, with no alarm. | A tail from before a resumption is copied to `damaged/tail-*` before it is dropped. |
| Upgrade with a tail that no quorum reports. | It was truncated. By reading, one rolled-back site makes an acknowledged tail look like that. | The same copy. |
| A damaged record table, then 120 flushes. | Writes stalled, since compaction cannot pass the damage. | No limit on the number of level-0 tables. The effect under load was not measured. |

The third sequence loses two sites, so the loss is outside the promise, but deleting the copy is not. Refusing to truncate was rejected: after an ordinary power loss, the absent
site usually has a tail that never committed, and it must rejoin without an operator. In the upgrade, counting any one site as a possible holder was rejected: a node whose
peers have already upgraded could then never decide.

An offline backup of a directory that has lost its log now warns, and `QuorateDataDamaged` alerts on failed checksums.

One repair test hung, with its client's socket open in the node and never read. A thread had accepted it between `close_range` and `execv`, so the new run
inherited it. The restarting thread now takes a private descriptor table.

## Tried, and sound

- One or three nodes all fail to replay their last entry on a damaged page. None serves or drops the entry, and it is there once the page is repaired.
- `export --data-dir` in that state writes everything before that entry except the damaged page, says so, and exits with 1.
- A voter without `log/` and `state/` forms no quorum with a lagging voter.
- A voter that knows of a commit which the cluster lacks keeps it, and raises the alarm.
- ENOSPC on a follower's tmpfs `TMPDIR` during `CREATE INDEX`: it retried, the others committed, and it caught up once there was space, with no restart or snapshot. Run once by hand.

A wrong guess: the rollback test first copied b while it was stopped. In some runs c then knew b's next incarnation, b found out that it was a copy, and rightly waited for a.

## Changed tests

No test of the cluster, simulation, backup, history, storage, consensus, execution or node suites was deleted since 279b3df, and none is weaker. Two no longer expect a failed
checksum to stop the process, and require that it is reported. An online backup without a master must now fail. The simulator excuses a run only after a violation.

## Still open

- A single node whose replay needs a damaged page does not serve, and its export lacks all later commands. Serving would present an older state as current.
- If all nodes cannot open their files, all move them to `damaged/` and wait. Nothing is deleted, but an operator must act.
- By reading: a single node cannot detect the loss of only its newest segment or frame, or an older copy of its log.
- By reading: if all voters are restored from file copies, no terms are skipped, so a non-voter with later commits may not see the conflict.
- No tool replays `damaged/tail-*`. In the upgrade case, the cluster serves without that tail although only one site's disks were bad.
