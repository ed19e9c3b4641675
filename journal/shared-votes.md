# Followers count votes

## Problem

Two thirds of the clients are outside the master's site. They waited for origin → master → quorum → master → origin: floors of 10, 20 and 50 ms, and p50s of 13, 23 and 53.
A batch of the master's own term is committed as soon as a quorum has voted for it, so the origin can know a leg earlier.

## Who gets whose votes

Messages for each batch with three sites of two voters, besides the appends and the acknowledgements:

| option | messages | floors in a, b, c | with b2 down | verdict |
| --- | --- | --- | --- | --- |
| the commit index alone, as before | 0 | 10, 20, 50 | 40, 50, 80 | |
| every voter to every voter | 25, or 20 if the master's rides on the next batch | 10, 10, 40 | 40, 45, 40 | built: `Options::shares_votes_between_sites` |
| **the master passes on the votes that it holds; a remote site's voters exchange theirs** | 4 | 10, 10, 40 | 40, 50, 40 | the default |

The master's site and the origin's site are a quorum in this layout, as in 1+1+1 and 2+2+1. So the votes that the origin needs come from where the batch comes from, and can ride on the next batch.
That costs half a batch interval on average, part of which the origin's own flush and replay hide. An idle master sends them at once. With site a lost, both remaining sites have a floor of 40.

## What had to change, and what did not

**Incarnations.** The sketch had each vote convey every incarnation that its sender knows: 90 bytes with six nodes, and 450 with 24 non-voters more. Instead the master's list has a version.
A follower shares a vote only while it knows nothing beyond that list, and names the version. Votes of one version are a set in which no voter knew of another's restart, which is what the recovery protocol needs.
After a restart, followers fall back on the master's commit index for one heartbeat.

**Dropped batches.** The sketch dropped only in a later term, and let followers count only after the term's first commit. That costs a second election for each drop, and one of a write's three terms.
The versions make both rules needless. A node that refuses a batch and has never voted for it can vote for it only after a restart or by force, and followers count a new incarnation only once the master lists it. So:

- own and inherited batches need the same proof, from nodes that have never voted for the batch;
- the master checks the proof again when it resigns, and sends no list after that;
- a master that has forced votes for a batch does not drop it. Otherwise a delayed refusal could hide a forced vote that it had already passed on.

The price: followers that crash on a batch of the current term and refuse it after their restart no longer get it dropped. It commits by forced votes, and they take a snapshot. That was already so
whenever their crashes cost the master its quorum. `test_executor_crashes.py` and `test_divergence.py` pass unchanged.

**Reads.** The read index is the end of the master's log. The sketch asked again if that entry is replaced, and so needed its term. It does not: all that had committed lies at or before that index in every later log.
The reader waits until its commit index reaches the number, and asks each new master only because its log may be shorter.

I had not seen at first that this makes every linearizable read wait for a long command's replay, or for a refused batch. Acknowledgements now carry a bound on all of the node's votes, which the proof for a drop needed anyway.
If nodes that intersect every quorum report, after the request arrived, that they have voted for nothing beyond the commit index, the master answers again with that. It takes the next heartbeat, so at most 50 ms and a round trip.
One slow follower while a site is down is no such set, and reads then wait with the writes.

`backup`, `export`, `verify` and `min_commit_index` needed no change: they wait at the read barrier for the node's own applied index.

## Can the checks fail?

Each safeguard was removed alone. The random runs miss nearly all of these, as they missed the recovery protocol's races.

| removed | the model | scripted test | 300 seeds |
| --- | --- | --- | --- |
| only votes of one list version add up | `BUG_MIX_LIST_VERSIONS` | `SharedVotesTest.VotesOfDifferentListsDoNotAddUp` | pass |
| no shared vote with an unlisted incarnation | `BUG_SHARE_UNLISTED_VOTE` | `SharedVotesTest.NodeThatKnowsOfAnUnlistedRestartSharesNoVote` | pass |
| no shared vote before recovery | | `CoreTest.FollowerSharesNoVoteBeforeItHasRecovered` | pass |
| only a batch of the current term commits by votes | | `CoreTest.FollowerCommitsAnInheritedBatchOnlyWithTheTermsFirst` | fail |
| both quorums during a membership change | | `MembershipTest.IsolatedMasterCannotRemoveItsWayToAQuorum` | pass |
| the full proof for the master's own batch | `BUG_DROP_OWN_BATCH` | `SharedVotesTest.BatchThatAFollowerMayHaveCommittedIsNotDropped` | pass |
| the proof holds at the resignation | `BUG_KEEP_OLD_REFUSALS` | `CoreTest.BatchIsDroppedOnlyIfTheProofHoldsAtTheResignation` | pass |
| no drop after forced votes | `BUG_DROP_FORCED_BATCH` | `CoreTest.DelayedRefusalsDoNotDropABatchAfterForcedVotes` | pass |
| the read index is the log's end | `BUG_READ_AT_COMMIT_INDEX` | `SharedVotesTest.ReadSeesACommitThatTheMasterDoesNotKnow` | fail |
| a read waits for its index to commit | | the same | fail |
| only acknowledgements from after the request lower it | | the same | fail |
| it is not lowered before the term's first commit | | `CoreTest.ReadIndexIsNotLoweredBeforeTheTermsFirstCommit` | pass |
| recovery raises the bound on votes | `BUG_FORGET_VOTE_BOUND` | not planted | |

The model has no membership changes; the simulator's random runs do, and 40% of them send all votes to all voters.
`DivergenceTest.InheritedBatchThatMayHaveCommittedIsKept` needs a commit that only the master knows of, so it now also drops the shared votes. Its assertions are the same.

The model keeps every vote for good, and lets any node count them at any later time. The first version also kept the master's own count, and voted under each list in a step of its own: two searches were stopped after 300 s and over 3 GB.
Carrying all votes of one list over to the next, less the restarted nodes', covers the master's count. A vote that changes no bound is cast at once. Both only add behaviours. Exhaustive searches, all without errors:

| voters | terms | restarts | also | states | before |
| --- | --- | --- | --- | --- | --- |
| 1+1+1 | 2 | 2 | a refused batch | 27,184,123 | 1,998,605 |
| 1+1+1 | 3 | 0 | a refused batch | 927,963 | |
| 2+2 | 1 | 2 | | 2,927,011 | 1,917,149 |
| 1+1+1 | 2 | 1 | reads | 492,837 | |

Seeds 0 to 29,999 ran twice: without a failure after this change, and with one after bursts of dense load were added to the schedule. In seed 21354 a rolled-back node learned of a later incarnation of itself
from a machine outside the cluster, and rightly recovered again, while the check for progress still counted it as healthy. The simulator now sees that, for nodes whose disk was restored.

## Results

Local runs on one shared machine, whose speed changed by half between runs. "Before" is the parent of the commit "Let followers count votes"; "after" also has that day's other changes to execution and the front end.
`burst --seconds 8` at 40,000 a second, in this order. p50 / p99 in ms:

| | stolen | write in a | in b | in c | read in a | in b | in c |
| --- | --- | --- | --- | --- | --- | --- | --- |
| after | 0.1 | 13.7 / 18.4 | 15.0 / 19.8 | 45.1 / 51.8 | 12.6 / 17.2 | 13.5 / 19.0 | 43.6 / 49.4 |
| before | 0.9 | 16.3 / 28.4 | 27.6 / 49.3 | 58.0 / 70.5 | 13.9 / 20.6 | 14.1 / 29.0 | 44.3 / 53.0 |
| after | 0.7 | 14.9 / 21.6 | 16.4 / 23.8 | 46.6 / 55.9 | 13.7 / 19.8 | 14.8 / 21.4 | 45.0 / 53.7 |

Site b is within 1.5 ms of site a at the median, and site c within 31.7. Every p99 misses its floor + 5 ms. A read is about 1 ms faster than a write, where it was 2.4 ms faster in site a.

`node-loss --seconds 4 --rate 20000`, one run each, while b1 is killed. The paused node and the slow disk had the same medians within 1.5 ms.

| | write in a | in b | in c | read in a | in b | in c |
| --- | --- | --- | --- | --- | --- | --- |
| before | 43.1 / 46.3 | 53.8 / 57.5 | 84.1 / 87.6 | 12.8 / 52.0 | 13.0 / 16.6 | 42.8 / 45.8 |
| after | 43.8 / 48.6 | 55.2 / 60.6 | 45.4 / 51.2 | **42.5** / 47.5 | **53.8** / 60.4 | 44.4 / 49.8 |

That is the price: without a near follower, reads in the near sites take as long as writes. Site c's writes halve.

All votes to all voters, in one run with 3.5 CPUs stolen: a follower's network thread read 2,900 to 3,300 times a second instead of 1,600 to 2,000, and took 340 to 380 ms a second instead of 300 to 345.
The medians of b and c were 1.3 and 32.2 ms above a's, against 1.2 and 31.8. So it gains nothing while all voters are up.

## A second reading, and a history check

A session that did not write the protocol read it against the four traps of the sketch: which votes count, incarnations, dropped batches and reads. It found no defect.
It read `follower.cc`, `heartbeats.cc`, `read_client.cc` and the changes to the rest of `src/consensus`, but not the model or the transport.

`HISTORY_SEEDS=300-302 HISTORY_SECONDS=100` on e71f67b, without background load and beside CI: all three passed, with 51,098 commands in 41 terms.
