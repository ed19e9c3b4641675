# A returning site replaced commits that the cluster lacked

**Found by** an independent tester under stress (a model), in two forms. It was the third bug of this kind, and the fix of the
[second](snapshot-forgets-resumptions.md) had made one form worse.

**Symptom.** A site was rolled back and resumed with a second one, while the third held 20 more acknowledged rows. When the third returned:

1. If the rolled-back site had empty disks by then, no alarm was raised and the rows were gone. Or the empty site copied the abandoned history, and the alarm went to the site with the current one.
2. If the cluster had resumed twice, and the returning site's term lay between the two, it installed a snapshot without an alarm.

**Cause.** Each node kept its own list of resumptions, outside the log, and the list could be incomplete. An incomplete list can only show that terms do not rise with indexes.
Nothing compared a snapshot with the receiver's commits, and the source was the nearest peer of any history.

**Why the tests missed it.** The simulator's random runs stayed within the fault model, and its checker knew one history. Scripted tests covered only the cases that had been found.

## The simulator first

`simulate --forks` draws sequences of outages, rollbacks, wipes and trims. `HistoryChecker` keeps all commits as a tree, and fails a node that replaces or discards one without a copy.
At the end, nodes of another history must have an alarm, and the latest history must commit unless the others block a quorum.

| code | seeds | forks | commits replaced | alarm on the wrong side | no progress |
| --- | --- | --- | --- | --- | --- |
| before, uniform choice of faults | 3,000 | 56 | 7 | 1 | 13 |
| before, rollbacks aimed at the site that links two quorums | 1,200 | 129 | 24 | 15 | 13 |
| resumptions in the log | 1,200 | 128 | 0 | 0 | 29 |
| and replies from the other history count | 3,000 | 332 | 0 | 0 | 1 |
| all fixes below, with `trust-disk` and `force-quorum` among the faults | 15,000 | 3,706 | 0 | 0 | 0 |

Seeds 730 and 1596 of the first row are the two reported forms. The second row counts one run in which the checker was wrong: a resumption was still under way.

## The fix

- The membership record lists all resumptions. Every term starts with one and every checkpoint stores the last, so the list is complete wherever the data is. A history that has committed past a resumption without it has diverged, whatever its terms.
- Pings and recovery replies carry the list, and every message the last entry. That is exact on the side with the higher commit index, which then answers nothing.
- `Core::admit_snapshot` compares the histories just before any installation, refuses after an alarm, and closes the log.
- A node that could join either history takes the one that resumed last, by the masters' wall clocks. Terms cannot tell, since the skips are random. A wrong clock only moves the alarm to the other side.
- A node of the abandoned history answers recovery requests. Otherwise it counted as down, and one more restart stopped the cluster: the 29 runs above.

Reading the code with forks in mind showed three more defects:

| defect | fix |
| --- | --- |
| The uncommitted first batch of an abandoned resumption can have the highest term. Its log then won every election and was every recovery's target, although it lacked commits. | Votes and recovery compare logs from their commit indexes on. One that lacks the other's commit loses. |
| A follower acknowledges its own commits as the master's batches. Before a resumption's first commit, that counted a vote from the other history. | The master ignores a node whose commit it lacks. |
| A truncated tail was copied only if the new term was far above the tail's. The tail's may be the higher one. | The comparison is with the term before the tail. |

Longer runs found five more, each about once in 10,000 seeds:

| defect | fix |
| --- | --- |
| A delayed batch of the lost history, with a higher term, arrived between the skip and the election. The next term then followed it without a resumption, and the returning site **lost its commits**. | The election skips terms too, if any node of its pre-vote has trusted its disk and had no read index since. |
| An empty node had recovery replies from both histories, but pings from only one, and took its snapshot. | The choice of a source uses the replies too. |
| Followers share votes directly, so the false acknowledgement above also reached them. One committed in the middle of a batch. | A shared vote that covers only its sender's commits of earlier terms does not count. |
| A delayed message from before a peer's disk was replaced counted as a conflict with that peer, and raised a false alarm. | It is ignored while a later incarnation answers pings. |
| Replies of the abandoned history counted toward the quorum that trusts its disks, which could then not commit. | They count only toward a confirmed recovery. |

One run failed because the checker was too strict: an old copy dropped an uncommitted tail that a resumption had later committed without it. The voters of that resumption keep it.
Three more had the alarm on the other side because a node had chosen a history, or an operator's trust took effect, just as the faults ended. The checker now waits for the first, and exempts the second.
An independent review (by a model) found that exemption too broad: it also disabled the progress check in runs without a fork. It now needs a fork.
The review also found that 26% of forked runs were exempt from the progress check, and that 51 of about 10,000 runs ended with no writes. One more run seemed to return to an abandoned history.

| finding | cause | change |
| --- | --- | --- |
| the return to an abandoned history | The checker was wrong. Delayed votes let an isolated site complete a commit of its old term after the others had resumed, and the checker took that for the latest history. The cluster had kept the one that resumed last. | Only the first commit of a term can move the latest history to another branch. |
| no writes | Rollbacks beyond the fault model left no quorum of disks that can be trusted, so the wait is right. | Every such run must now commit after `trust-disk`, or else after `force-quorum`. No run is exempt. |
| four runs in 12,000 then failed | Each history had three of six voters, so all six raised the alarm, and both commands refuse such a node. | The manual gives the steps, and the simulator takes them. |

In one of those four, a rolled-back node joined the earlier history just as the site with the later one returned. No commit was lost, but the alarm was on the wrong side.
That run's seed was not recorded, and seed 4204 later showed the same. A waiting node fetched from the first peer that replied, which is the nearest. It now fetches only once no new peer has appeared for 0.5 s.
A history that returns later than that still comes too late, which no rule can prevent.

## Rejected

- **A list in the snapshot's manifest.** It needs a second format, and a second way to keep the list complete.
- **The whole list in every message.** It grows by about 20 bytes with each resumption, without a bound.
- **An empty node waits for an operator if it sees two histories.** Without it, neither side of 2+2+2 has a quorum, so writes would stop although the choice destroys nothing.

**Limit.** Resumptions under earlier releases are not in the log. A node that has seen one still compares terms with it, but does not pass it on.

**Tests.** `ForkTest`, `HistoryTest`, and `RandomRunTest.NodesKeepTheCommitsThatTheClusterHasLost`, three of whose 200 seeds lost commits before the fix.
`CoreTest.DelayedMessageOfAReplacedDiskIsNoConflict` and `CoreTest.SharedVoteForACommitOfAnotherHistoryDoesNotCount` replace two seeds that had been deleted. Each fails without its fix.
