# Changing the semantics of a log that is re-executed

The log holds SQL, so its results depend on the dialect, SQLite, libm, ICU, RE2 and the time zone data. 279b3df recorded none of them in a file, and kept old
answers alive with dialect revisions. This release changes many answers and deletes the revisions, so an earlier command may now have another result.

## Where the record lives

| option | verdict |
| --- | --- |
| A file in the data directory | A snapshot or backup would not carry it, and it cannot change atomically with the indexes. |
| A table in the database | Nodes with different libraries would differ in `verify`. |
| In each batch | About 200 bytes a batch, for something that the digests already check. |
| In the checkpoint's manifest | Chosen. It travels with every copy, and replacing the manifest commits the rebuilt indexes and the record together. |

libm is identified by its version and by a hash of 17,000 results, because glibc selects its functions by CPU.

## Other libraries

Refusing a peer or a log for another libm would turn a security update and a crash into an outage. The digest of each entry already proves that a replay
had the same effects, with one gap: it covers rows, not index entries. So a change of library rebuilds the computed indexes at the checkpoint, and then replays
under the digests. The rebuild is symmetric, so going back to the earlier library also works. A SQLite build is part of the binary and also decides the
answers of reads, which no digest checks, so peers must still have the same one.

## What a clean stop of 279b3df leaves

The first guess was an empty log tail. But a node keeps committing during its last checkpoint. Checkpoint index and log end after SIGTERM, one run each:

| nodes | activity | checkpoint, log end |
| --- | --- | --- |
| 1 | idle | 2, 2 |
| 1 | a job that queues itself | 197, 198 |
| 1 | one client | 215, 216 |
| 6, in turn | idle | 2, 2 on one; 3, 3 on five |
| 6, at once | six clients | 287 to 292, all ending at 292 |
| 6, in turn | the job | 146, 152; 167, 175; 199, 205; and 205, 206 on three |
| 6, in turn | six clients | 386, 411; 588, 608; 705, 717; and 714, 717 on three |

Nothing on disk tells a clean stop from a crash, and an acknowledged last batch looks like an uncommitted one.

| option | verdict |
| --- | --- |
| Each node upgrades if its own tail is empty, and refuses otherwise | In the last two rows every node refuses. With lighter load, half of the nodes upgrade and half refuse, and neither release has a quorum. |
| Leave tails to the handling of divergence | Recovery copies the longest log and assumes a vote for it, so an uncommitted tail can be neither executed nor dropped. |
| Each node replays its tail, and then joins | Nodes would migrate at different indexes, and the migration depends on the rows. A later refusal would leave some nodes changed. |
| Compare the logs before consensus starts | Chosen. |

A checkpoint holds every commit if no quorum can have held the first command after it, where silent nodes and lost disks count as holding anything. A node with
such a checkpoint drops its tail and upgrades; any other takes a snapshot from one. Upgraded nodes answer the same question, so the order of starts does not matter.
A first design trusted any upgraded peer instead. It would lose writes if an operator went back to the earlier release on the other nodes, and upgraded later.
The first implementation asked for the latest checkpoint while no link was up, found its own, and gave up when all nodes then reported commits after it.

That alone refused three of the eleven measured stops: the single nodes that were committing, and the last row, whose tail is on four logs. So earlier entries are now
converted to the current encoding and executed by the current executor, and their digests decide. If no checkpoint is complete, the nodes with the most recent log of all
voters execute it. They do so on a copy, before the migration. A trial in memory would need no disk, but keeps every page version of up to 800,000 entries. The digest of a
failed command covered its message, so a tail with one is still refused, and the earlier release must fold it.

The rule trusts logs as they are. If the cluster crashed, and one site's disks were undetectably rolled back before the upgrade, the other site drops a
committed tail, unless a later batch or a checkpoint records its commit.

## The migration

It runs on each node at the checkpoint's own position, not as a log entry: a restore has no master, and a node must not serve from stale indexes until one
is elected. Translating a definition twice is not safe, so all changes go into one checkpoint, and wait for it [in a temporary file](bugs/upgrade-index-memory.md).

A unique index with keys that are now equal loses its uniqueness, with a warning. Refusing to start would leave no way to correct the rows.
