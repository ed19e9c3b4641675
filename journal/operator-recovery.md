# How an operator ends a wait for a quorum

**The problem.** A restarted node waits until its peers confirm its disk, and a minority waits for good. Both waits are right, but the only ways out were to stop all
nodes, or to back up one node and restore it on six. A cluster file also had no way to refuse the automatic trust after an outage, which is the source of every fork.

## One decision function

`recovery.cc` had 21 predicates over the node's state, and `get_wait_reason` derived the decision a second time. `decide_recovery` now maps a `RecoveryEvidence` to `Form`, `CatchUp`, `TrustDisks` or `Wait`.
The node's own state is one more reply, which removed the branches for "this node or a peer". The simulator checked the change: 320 seeds had the same 9,114,965 events before and after.
The operator's trust was then three lines.

## The channel

A waiting node cannot check a SQL login. A marker file in the data directory would be copied with the disk whose trust it states. So the commands use the peer links, whose secret can already change all data.
A permit lives in memory for 10 s, and the command repeats it. One that an operator has given up on therefore cannot take effect later.

## force-quorum

| design | verdict |
| --- | --- |
| Offline, with a new cluster ID | Rejected. Every other survivor needs a full copy. The removed nodes, if they return, run on as a second cluster even beside the new one. |
| Online, with all survivors as voters | Rejected. Their election needs messages, which carry the new term to returning nodes before anything has committed. |
| Online, with one voter, and the other survivors as learners | Chosen. The new membership commits with one flush, and the learners keep their data. Until their promotion, writes are on one disk. |

The forced membership is a [resumption](bugs/incomplete-resumption-lists.md) with a flag. The master tells every node that lacks it, and is no member or has other commits, to stop.

The simulator forces a quorum on a random node while the others go on. It found two defects in 2,000 seeds:

- A removed majority that had itself resumed looked newer than the forced quorum, whose nodes then followed its master. Pings now decide, since they have the whole list.
- Two histories committed in the same term. One's skipped term had reached the other before its election, in a delayed message. A candidate whose term is far beyond its log now skips again.

With `trust-disk` at random in the ordinary runs, at times when no disk is bad, all promises held. `consensus.pml` shows the same exhaustively, and fails without the replies of a quorum.

## Forming a cluster

An empty node with an outdated cluster file cannot know that the cluster has grown beyond it. Only something that is used up can prevent a second formation.

| option | verdict |
| --- | --- |
| Always require `quorate bootstrap` for files from `quorate init` | No window, but it breaks the released deployment steps and every script that follows them. |
| A deadline one day after `init` | A cluster can well be grown and partly replaced within its first day. |
| A deadline one hour after `init`, then `quorate bootstrap` | Chosen. A slower deployment needs one more command, which the waiting nodes name. |

Files without the key keep the earlier rule. A disk image of a former sole voter has data, so no rule of formation helps there.
