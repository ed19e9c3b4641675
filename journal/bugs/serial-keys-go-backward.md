# One connection's serial keys went backward

- Found by: an independent tester (a model).
- Symptom: ten deposits on one connection, alternately in a block and not, got the keys 2, 34, 3, 35, …. A ledger that adds to the balance of `ORDER BY id DESC LIMIT 1` ended at 6 instead of 10. Blocks at two nodes did the same.
- Cause: a block draws from a range that its node has reserved, and any other command from the master's counter. Nothing expired a range.

## Options

| option | order | cost |
| --- | --- | --- |
| Drop a range once the node applies a higher value | PostgreSQL's | With blocks at several nodes, each reservation drops the others' ranges. Every block then waits one more round trip, on a thread, of which 96 may wait. |
| Give 40001 at `COMMIT` if the block has read a higher key | only for blocks that read | Needs the keys of all rows that were read. Keys would cause conflicts, which the interface excludes. |
| Interleave the nodes' values | PostgreSQL's, with no wait | Gaps of the node count, and a new log format, since the master's own draws must avoid the other residues. |
| Reserve beside each read index | by real time only | A log entry for blocks that draw nothing, and the snapshot can still hold a higher key. |
| **The first option, except for concurrent blocks that cannot notice** | below | One more round trip where order is observable. |

Only the last was built. A key exceeds every key in its block's snapshot, unless all of this holds:

- Two blocks at the node have drawn from the sequence concurrently within the last second. PostgreSQL's keys are then out of commit order too.
- The block has not queried the sequence's table. SQLite's authorizer reports the tables, so views, triggers and procedures count.
- The range was reserved after the connection's last command that the master could have drawn for, after its `quorate.min_commit_index`, and after the last write by the earlier holders of its locks. The first fix lacked the last condition: a tester found that 409 of 872 deposits under an account's lock got a lower key than the account's previous one.
- The range is under a second old.

The clock only selects between two allowed behaviors: the three promised orders do not depend on it.

## Gaps

A replaced range loses its unused values. With the former minimum of 32, alternating blocks and statements would have exhausted a `SMALLSERIAL` after 2,000 rows.
So a replacement gets the size of the demand since the last one, and that pattern now gets consecutive keys.

With one client at each of three nodes, 268 rows still used 1,132 values, because a range that followed a replacement grew to 32 at once. It now triples.

## Cost

One client at each of three sites, inserting in blocks with pgbench on a busy machine: 33, 34 and 129 ms a block, against 22, 23 and 86 in e1da65a. That is the third round trip, which a sole client and concurrent blind inserts do not pay.

## Blocks that update one row

PostgreSQL's `UPDATE` locks its row, so the blocks that update one account and then insert into a ledger get their keys in the order of their commits. Here six clients at two nodes got them in any order, in each of six forms.

| option | consequence |
| --- | --- |
| The master draws again each key that the client has not seen. | No lock, and it covers other commands too. But ORMs read every key, each row would use two values, and each of the master's draws supersedes the nodes' ranges. |
| Lock at every `UPDATE`. | A round trip for each, and blind increments drop to one for each round trip. |
| Stop the statement at its draw, lock, and run it again. | The block replays its statements each time, also without contention. |
| **Let it draw, then lock the rows that the block has updated, and run it again only if a holder has written since the key's range was current.** | One round trip to the master, and none once the connection has learned to lock at its first query. |

Only the last was built. It also closed a gap in the rule above: a statement that took a lock and drew a key kept a key from a range that was older than the lock's last release.

A command outside an interactive block took no lock, so its key and a block's could still be out of order. It now [waits for the block's lock](../locks.md#writes-without-a-lock), and a block's grant covers the row's last write.

- Tests: `tests/cluster/test_key_order.py`.
