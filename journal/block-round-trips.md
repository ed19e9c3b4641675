# The round trips of a block

## Problem

In `quorate bench blocks`, a block took over three round trips: a median of 38 ms in the master's site, and 135 ms in the far one. A default read on an idle node took 1.04 ms.

## Where they went

| step | before | now |
| --- | --- | --- |
| `SET LOCAL quorate.request_id`, or a first `SAVEPOINT` | a read index, and a snapshot with its own SQLite connection | a lookup in what the node has applied |
| the first query | a second read index, since it must see what was acknowledged after `SET LOCAL` | one read index, and the check of the ID again |
| `COMMIT` | the commit | the same |

The first snapshot was always discarded, and it held a connection during the second wait. At 40,000 blocks a second that made hundreds of connections a node, each with a cold cache.
A retry at a node that has not applied its first attempt now gets 22023 at its first query, and not at `SET LOCAL`. One with no query gets it at `COMMIT`.

## One round trip

| option | why not |
| --- | --- |
| request the read index at `BEGIN` | The first query must see a write that was acknowledged after `BEGIN`, as in PostgreSQL (`bugs/first-query-after-savepoint.md`). |
| answer writes from the node's own snapshot, and let `COMMIT` validate | Every reply to a write shows state. After another node has acknowledged a row, an `INSERT` of its key would succeed, and an `UPDATE` of it would report 0 rows. Confirming only errors and empty results leaves the first case. A client that rolls back is never told. |
| a read lease | It depends on clocks. |

So the default stays at two. A block takes one under `quorate.read_consistency = 'session'`, which accepts those stale replies, and if its writes arrive together with its `COMMIT`.

A second look changed nothing. A reply that depends on the state needs word from three of six voters, since the other four may have committed without them. A check against the master's log alone would take 0.3 ms in its
site, but a deposed master would pass it, and the other sites would gain nothing.

## A lower read index

The read index was the end of the master's log. That entry needs a flush and a replay in the near site, beside the round trip, so a read took as long as a write, and shared every stall of a follower.
The term's confirmation already rode on the batches, with no round of its own.

| option | consequence |
| --- | --- |
| the third lowest vote that the nodes report after the request | It needs acknowledgements from before each node's next vote, so more messages. |
| **the highest index that a site could commit, from its own votes and those that the master has sent** | The master knows it when the request arrives. It is one flush and one replay behind the end of the log, so it commits about when the term is confirmed. |

The master keeps each voter's highest sent vote for the whole term. Its current votes would not do: it drops those of a node that restarts, after a remote site has counted them.
With `shares_votes_between_sites`, followers have votes that the master never saw, so the read index stays the end of the log.

The bound is safe because a follower's tally has only three sources: the master's appends, which `sent_votes_` records; its own vote; and its site's votes. The bound takes the last two as the end of the log.
A vote beyond the master's commit index comes from a node that has the latest membership, so it and the master agree on the sites. All else that raises a commit index repeats another node's commit.

## The idle read

Three timers each spaced requests by 1 ms, to batch them under load: the network thread's wake-up, a follower's request, and the master's round of confirmations.
A client that read again at once always met one. Each now applies only while an earlier request is open, which batches just as well. My first fix covered only the wake-up, and changed nothing on three nodes.

A cluster's only member needs no confirmation: its commit index is a read index, so the read never reaches the network thread.

## Overload

Admission used to decide at `COMMIT`, after the node had executed the block. It now decides at the first write, and never refuses an admitted block.

| option | consequence |
| --- | --- |
| check the limit of outstanding writes at the first write | The commit follows a round trip later, so every block that arrives in a dip is admitted, and the load oscillates. |
| count a block from its first write to its commit | Idle blocks would use up the limit. |
| **count blocks while they await their snapshot, in one window of twice the limit** | That wait is about as long as a commit, and does not depend on the client. |

Only the last was built.

## CPU time

In a profile of a follower at 9,000 blocks a second, on a busy machine, the front end took 58% of the node's time, and the first execution of the statements 9%. Most of the rest of that 58% is the
kernel's work for six requests and six replies, which a driver that sends one statement at a time cannot avoid.
The check of the request ID no longer parses a statement, and `BEGIN` and `COMMIT` are parsed once for each thread. Each was 1 to 2% of a profile; neither was timed alone.

[block-speed.md](block-speed.md) goes on from here.
