# A far site's blocks starve on a hot row

- Found by: a load test of interactive transactions, in which 0 of the far site's 546 blocks committed.
- Symptom: While a client near the master keeps changing a row, every far block that reads and then writes it gets 40001.
- Cause: A block holds nothing on the master. At least one round trip passes between the state that it reads and its commit.
- Constraint: Once the client has the value, and another write of the row has been acknowledged, no serial order admits the block. So any fix makes the other writers wait or fail while a client thinks.
- Comparison: PostgreSQL 18 starves the same serializable block. With 100 ms between its statements and one fast competitor, 0 of 100 attempts committed.

## Options

The block must hold the row before it reads it, and at that time only its history says which row that is.

| option | consequence |
| --- | --- |
| The retry locks the rows of its failed attempt. | Not enough: the near client never fails, so it never takes the lock. |
| And the master holds back other commits until the release. | They must be members of the lock's queue, or each release lets them overwrite the next holder. So the lock server would have to order a connection's later writes, cancellations and timeouts too. |
| And the origin submits a refused commit again under the lock. | It keeps a copy of every block, and pipelined commands would pass it. |
| **And the master refuses the blocks that have read and updated the row without the lock.** | Had such a block waited, it would nearly always have got 40001 too. After two refusals it takes the lock itself. |

Only the last was built. `ContendedRows` belongs to the node and not the connection, because a pool retries on another connection, and because clients that never retry gain most: after two conflicts they get no more.
Its key is the block's first statement with its parameters. A row is listed from the second conflict on, since sysbench's random retries would otherwise lock rows that they never touch.

The grant carries the master's installed index. The lock's own release index is not enough, because the row's last writer held no lock.

With a round trip of 100 ms and one or four near clients, 0 of 12 far attempts committed before. Now the test requires 6, and that the near clients go on.

## The second option after all

A statement outside a block, and a block that had not queried the table, still starved it. Now [every write waits](../locks.md#writes-without-a-lock), which replaces the refusal and the grant's installed index.
The scheduler's lanes already order a connection's later writes, cancellations and timeouts, so the lock server needed none of that.

- Test: `test_far_block_commits_on_a_hot_row` in `tests/cluster/test_locks.py`.
