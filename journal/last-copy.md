# Never destroying the last copy

## Problem

Five valid statements left an index inconsistent, SQLite returned `SQLITE_CORRUPT_INDEX`, and all six nodes erased themselves within 4 s. Four assumptions were wrong: that
this code means a bad disk, that a peer has a better copy, that empty logs mean a new cluster, and that a node which serves has its data back. Reading the code found more
of the kind. A bad checksum in `crashes`, `incoming/source` or `copy_progress`, which hold no data, discarded the whole database. A second damage deleted the
second copy outright. The segments behind a gap in the log were recycled at the next append.

## Decisions

**SQLite's opinion is a result.** SQLite sees only pages whose checksum has passed, so its complaint follows from the rows. It is in the digest like any error, and if one node
alone complains, that is a divergence with its usual proof. A read of a free page or past the end is told from damage by the checkpoint's layout.

**A failed checksum does not stop the node.**

| option | objection |
| --- | --- |
| Ask the peers whether they have the data, then set the files aside. | A peer does not know of damage that it has not read. |
| Fetch the one page. | Page numbers differ between replicas. |
| Run on, and replace the state only when a whole snapshot has arrived. | Chosen. The transfer checks every page, so it is the proof. It needs twice the space, as setting aside did. |

A source with damage says so, and is skipped. If all are damaged in different pages, a follower that cannot execute an entry would wait for good, and with a second such follower the cluster would
stop. So after 10 s it takes a snapshot with the source's bad pages, as zeros that fail their checksum, and keeps its own state in quarantine. Zeros with a valid checksum would be read as the end of a long value.

**Quarantine needs a proof to end.** Each incident records its cluster ID and its last log position. It is deleted when that position, by index and term, is committed in the node's present log. By log matching, that is the same
history. Comparing indexes alone was rejected: a cluster that lost commits passes the same index with other entries. The price is that files stay for an operator when the end is
unreadable, when the last entry never committed, or when a snapshot has skipped its term.

**A node's own trouble is retried.** A follower with a failed temporary file or allocation abandons the attempt and repeats it after 100 ms. A refusal would be wrong: it costs a snapshot, and from enough nodes it drops a valid command.

**Spilled pages.** Without a journal, `OR ROLLBACK` ended SQLite's transaction but left spilled pages in the overlay, and naming the violated constraint then loaded the schema from them.
SQLite's rollback hook now drops the overlay, whatever caused the rollback.

**Descriptors.** Closing a connection past the limit is not enough, because the accepted socket has already taken the descriptor. The listener stops accepting when
clients hold their share, of which 64 are kept for logins, so that each gets 53300.

## Every path that deletes, truncates or replaces stored data

| path | why it cannot take the last copy |
| --- | --- |
| `Quarantine::move_files`, `copy_files` | They rename or copy into a new directory, and continue after a crash. |
| `Quarantine::remove_recovered_incidents` | The proof above. It is skipped while the present state has known damage, or came from a damaged source. |
| `DataDirectory::install_complete_snapshot` | The snapshot is whole, verified, durable, of the same cluster, and at or above the index that the node had committed or refused when it asked. The log is not trimmed meanwhile, and holds the rest. From a damaged source, the old state goes to quarantine. |
| `LogReplay`: `Log::reset` | The log ends before a committed checkpoint, or differs from it there, so no later entry of it committed. Damaged segments are copied first. |
| `Log::start_segment` releases damaged segments | They were copied at start-up. |
| `Log` releases unreferenced segments, and ignores a torn tail | A durable header superseded them, or they were never flushed. |
| `Log::truncate_after` | Consensus orders it, above the commit index. |
| `Log::trim_prefix` | Only below a durable checkpoint. |
| A checkpoint overwrites pages and the journal | Double write, with the manifest as commit point. It copies no page from disk. It stops after a fatal signal. |
| `DatabaseFile::create_database` | It refuses a file with contents. |
| RocksDB's compactions; expiry of request IDs | A compaction that meets damage keeps its inputs. The horizon is a committed entry. |
| `write_checked_file` | An atomic replacement of a small file without users' data. |
| `incoming/`, `outgoing/`, `DatabaseCopyTarget`, `spare.tmp` | Copies in transit, and zeros. |
| The backup tools' clean-up | Only inside an output directory that was empty. |

## Left open

[differential-sync.md](differential-sync.md) has since closed the first and third of these, and repairs single pages.

- Nothing scans for damage. Pages that no statement, backup or snapshot reads can decay on several nodes unnoticed.
- A single node whose replay needs a damaged page does not serve. Skipping the entry would silently undo an acknowledged write.
- Nodes with different damaged pages are not merged into one intact copy.
- A single node cannot tell that its newest log segment was deleted, or its last frame zeroed. See also [the review](last-copy-review.md).

## A wrong guess in the tests

The seccomp filter that imitates a file system without `O_DIRECT` first failed every `fcntl` with that bit in its third argument, and `backup` then refused its empty output directory.
The filter must also compare the command with `F_SETFL`.
