# Recovery from old and empty disks

The problem: a node cannot tell a restart from a restore, yet no acknowledged write may be lost when one site's disks are rolled back.

## Who must answer

The starting rule was for six voters: three peers that have recovered, or any four. The first generalisation assumed that a
recovering node need only fear its own site, since its own disk matters only if it is bad. Seed 10347 of the simulator showed the gap:
a non-voter finished on the word of one rolled-back voter and one that lagged. No write was lost, but the node served before it had caught up. There are now two conditions:
the peers can restore this node's state if its own site is bad, and they hold every commit whichever site is bad.

## Old votes

A node votes, loses its disk, and recovers from peers that do not have the batch yet. They vote later, and the master counts four votes on three disks.

| option | verdict |
| --- | --- |
| A random nonce for each start | Rejected: a delayed request from an older start could overwrite the newer nonce. |
| The master discards all votes when any follower reports any restart | Rejected: each restart would stall commits for a round trip. |
| Ordered incarnations, carried in votes | Chosen. A vote lists only those that the master's heartbeats have not, so usually none. |

A peer that knows a higher incarnation than the disk does also proves that the disk is a copy.

## When to trust a disk

After a total power loss with one site down, four restarted voters must trust their disks. Trusting after any long wait would be more
available. But it loses writes in a plain case: site c is cut off, a and b commit, b is rolled back, and then a is cut off instead of c.
So a node trusts its disk only if no voter that it has heard from has recovered since its own restart. The price: with a site down, two voters that restart together wait for it.

Wrong guesses:

- "Has heard from a master since its start" was the first test. A heartbeat in flight during the power loss then blocked the restart for good.
- When every voter has answered, the same 3 s wait applied. It gains nothing, since no better log can appear. With a snapshot restart in between,
  two waits exceeded the simulator's 10 s limit (seed 48806). That case now resumes at once, which also lets a cluster start after all its directories were copied.

### The first release's rule lost writes

It asked whether a peer had *followed a master* since its recovery. Plain "has recovered" fails because the four survivors of an outage do not finish at the same
instant: the first would block the other three. But a voter that is cut from the master alone recovers without following anyone, and passed for one that had lost power.

| option | verdict |
| --- | --- |
| A flag "recovered by trust" | Rejected on paper: it would also vouch for a later restart and rollback. |
| The flag expires | Rejected: safety would depend on a clock. |
| A node that trusts remembers the incarnations that answered, and vouches only for those | Chosen. |

Three relatives, all closed:

- A recovered voter answers, and is then cut off. Its reply expired after 1 s, and trust followed. It is now remembered until that voter is seen to have restarted.
- A one-way cut brings a running voter's pings, but no reply. Pings now prevent trust too.
- A node had a valid target from all peers, lost the peer that held it, and trust then *lowered* the target, without an alarm (seed 2777). Trust no longer touches such a target.

## Conflicting commits

Inside the exception, a rollback still loses writes, and the absent site holds them. Pings carry the committed position, and in one history terms never fall as indexes rise,
so a peer can prove a conflict. That needed two additions. Both histories could use the same term number, so trust skips 1,000 terms. And once the cluster had trimmed its log and restarted, nobody could
compare positions, and the returning node would take a snapshot. So the durable state keeps the first commit after each gap. Keeping only the last failed the cluster test, in which a second outage follows. Limit: only nodes that had that commit in their log know it.
The first test of this raised the alarm without that field: its rows compressed so well that the log was probably never trimmed.

## Restarts for snapshots

Two nodes of a site that install snapshots together looked like a rolled-back site, and waited for a lost third site.

| option | verdict |
| --- | --- |
| Restart one at a time | Not enough: nodes that have not finished recovery lose the replies that the lost site gave them. |
| A marker on disk | Unsafe: a copy of the disk has it too. |
| Install without a restart | Right, but no part of the engine can be reopened. |
| Pass the recovery state through `execv`, in the environment | Chosen. |

The new run needs a new incarnation, since read IDs start again. No quorum hears of it, so after a later rollback the node could draw a lower one, and a master would keep its old votes.
It therefore adds 1 to the random bits and leaves the start count alone.

## Formation

No node is the founder. A node that hears an empty log from every listed node, none of which has lost an earlier one, has recovered.
The first master puts a random cluster ID in its first batch. A node with a blank disk adopts an ID only from a master or from peers that intersect every quorum,
so that one foreign directory cannot mislead it. At first that also applied to founders that had missed the first commit, and seed 67 deadlocked: with a site wiped, only two nodes had the ID.

The first release lacked the second condition, so nodes that had all set their data aside formed an empty cluster. My first fix took "has a cluster ID and an empty log" for a loss.
That repeated the mistake of seed 67, and deadlocked 5 of about 24,000 seeds (7293, 8139, 11831, 23100, 23163). The durable state now records whether the log ever held a commit.
