# Can the consensus checks fail?

## Planted bugs

Each bug was planted alone in a copy of `src/consensus`, and run against the unit tests, the scripted scenarios and 1,500 random seeds.
The second column names one of the tests that failed. Seeds are those of the code at the time; any change to the core or the simulator shifts them.

| bug | scripted test | first seed |
| --- | --- | --- |
| commit with three of six votes | `CoreTest.MasterCommitsWithThreeRecoveredFollowers` | 0 |
| a quorum within one site | `ElectionTest.MajorityInOneSiteIsNoQuorum` | 6 |
| vote without flushing | `CoreTest.RecoveryWaitsUntilTheMostRecentLogIsFlushed` | 0 |
| vote without re-executing | `CoreTest.VoteNeedsBothFlushAndExecution` | 3 |
| trust an empty disk | `RecoveryTest.EmptyDisksAreNotTrustedAfterTotalPowerLoss` | 0 |
| trust a disk although some voters kept running | `RecoveryTest.RolledBackSiteWaitsForTheSiteThatHoldsTheWrites` | none |
| count a restarted node of the same site | `CoreTest.RecoveryNeedsFourPeersThatHaveRestartedToo` | 567 |
| recover without catching up | `CoreTest.RecoveryWaitsUntilTheMostRecentLogIsFlushed` | 0 |
| vote in the term of the recovery | `CoreTest.VotesOnceInEachTermAfterThatOfItsRecovery` | none |
| count the votes of a recovering node | at first none; now `RecoveryTest.SiteThatRestartsWhileAnotherIsDownDoesNotCount` | none |
| keep an earlier incarnation's vote for a batch | `RecoveryTest.VoteOfAnEarlierIncarnationIsDropped` | none |
| keep an earlier incarnation's vote for a candidate | `CoreTest.GrantOfAnEarlierIncarnationIsDropped` | none |
| answer a read without confirming the term | `ReplicationTest.DeposedMasterAndItsSiteAnswerNoRead` | 11 |
| answer a read before the term's first commit | none | 2 |
| commit an inherited batch by counting votes | `ReplicationTest.InheritedBatchCommitsOnlyWithTheTermsFirstBatch` | none |
| vote for a candidate with an older log | `CoreTest.RefusesACandidateWithAnOlderLog` | 385 |
| drop an inherited batch on any refusal | `DivergenceTest.InheritedBatchThatMayHaveCommittedIsKept` | 94 |
| accept a flush report from before a truncation | `CoreTest.FlushFromBeforeATruncationIsIgnored` | none |
| use only the new membership during a change | `MembershipTest.IsolatedMasterCannotRemoveItsWayToAQuorum` | none |

All 19 are caught, but 1,500 random seeds miss eight. Those need several faults within one round trip, which scripts and the model reach and
random schedules rarely do. A clean random run is therefore weak evidence about the recovery protocol's races.

## What the random runs found

| run | seeds | found |
| --- | --- | --- |
| 1 | 200 | A deadlock over the cluster ID (67). A layout with a majority in one site could not resume after that site was wiped (166). |
| 2 | stopped after about 25,000 | A non-voter recovered too early (10347, and by its message 25131). Fetching was too slow (4891). Three more seeds ran out of time; they were not traced, and pass since these two fixes. |
| 3 | 100,000 | Needless waits in recovery (48806). |
| 4 | 100,000 | Nothing; 19 runs ended without a verdict. |
| 5, after the changes in handover.md | 100,000 | One failure, 89209; 15 runs ended without a verdict. See below. |
| 6, after catch-up.md and slow-disks.md | 10,000 | Nothing; 2,989 of 15,893 snapshots were optional, and 3 runs ended without a verdict. |

The scripted scenarios found the faults in replication-fan-out.md and election-timing.md.

In seed 89209 a node that had not been added yet asked two voters with empty logs, one of them rolled back. No log named a membership, so it used its own cluster file,
in which it was a fourth voter and so the one bad disk. It counted as recovered without index 1. No write was lost. Now a node without any log to go by waits while a peer's file differs from its own.
With that, the seed passes, and so do seeds 0 to 29,999. Any change to the simulator changes what a seed does, so `NodeThatWasNotAddedDoesNotRecoverOnItsOwnClusterFile` scripts the case.
Without the fix it fails with "d1: recovered without committed index 2". Its first version passed without the fix: the new node shared a site with the rolled-back one, which the rule for bad sites covers.

A run ends without a verdict if nodes trust their disks after a quorum has restarted, and an undetectable rollback is pending. That is two lost sites.

## The model

Exhaustive searches with `tests/model/check_model.sh holds`, all without errors. CPU times include compilation, on a busy machine.

| voters | terms | restarts | refused batch | states | CPU time | in `make test` |
| --- | --- | --- | --- | --- | --- | --- |
| 1+1+1 | 2 | 2 | yes | 1,143,163 | 7 s | yes |
| 1+1+1 | 3 | 0 | yes | 185,097 | 7 s | yes |
| 1+1+1 | 3 | 1 | yes | 2,792,592 | 16 s | no |
| 2+2 | 1 | 2 | no | 1,631,649 | 10 s | yes |

The first version chose a peer in a step of its own, and chose the refused batch at run time. It had three times the states.

### Three sites of two voters

The model now has the core's two conditions for recovery, which differ from a simple count only with six voters. That raised the first and last rows above to 1,189,691 and 1,857,060 states.
All runs use `SITE_SIZE=2`, and none found an error.

| terms | candidates | restarts | refused batch | search | states |
| --- | --- | --- | --- | --- | --- |
| 1 | a1 | a1 and a2, with rollback | no | exhaustive | 18,613,659 |
| 1 | a1, b1 | a2, with rollback | no | exhaustive | 1,472,784 |
| 2 | a1, b1 | none | yes | exhaustive | 9,019,317 |
| 1 | a1, b1 | a1 and a2, with rollback | no | partial: `BITSTATE_BITS=26`; the exhaustive search was stopped at 45 million states | 31,625,967 |
| 3 | all | any 4 | yes | partial: `BITSTATE_BITS=26`, which saturated | 39,299,820 |

With the bounds of the fourth row, `BUG_TRUST_OWN_SITE` fails after 1.8 million states and `BUG_KEEP_OLD_VOTES` after 4.3 million.

## Why 100,000 clean runs missed three faults

The faults: trust after a recovery without a master (recovery.md), two restarts for snapshots while a site is lost, and a master that counts followers which cannot vote.

- **The checker copied the bug.** It ended a run without a verdict by the core's own condition, "has not followed a master". Rerunning seeds 0 to 99,999 on the old core gave the same 23 runs
  (1301, 2161, 4818, ...). By a condition stated in terms of the faults alone, that a quorum was unrecovered after faults at one moment, **none of the 23** was in the exception. None went on to lose a write.
- **Progress was checked only after every repair**, and both stalls end with the repair.
- **Faults were too short.** Most were repaired within 2 s, and trust takes 3 s. They also piled up, so that little committed between them.
- **The model** had no trust, no snapshots and no notion of progress.

Each seed now runs its old schedule, and then 12 phases. A phase replaces all faults by a random cut, restart and hang, mostly of whole sites, and usually lasts until a commit or 4 s.
A run loses its verdict only if a check fails after a rightful trust with a rollback pending. Seeds 0 to 4,999, with the old core (the commit "Simulate lasting faults"):

| finding | runs | first seeds |
| --- | --- | --- |
| recovered without a committed index | 6 | 9, 1363, 1785, 2777, 3099, 4336; the old checker would have excused all but 2777 |
| no commit in 10 s, although a quorum could catch up | 119 | 3, 112, 147 |
| no commit in 2 s, although a quorum was current | 25 | 52, 163, 449 |

The model finds each when a macro restores the old rule: `BUG_TRUST_WITHOUT_MASTER` after 229 states, `BUG_RECOVER_AFTER_SNAPSHOT` and `BUG_COUNT_ANY_ANSWER` after 21.
Its progress check is weaker than liveness: it asserts two necessary conditions in every state. With six voters and two restarts it did not finish in 60 s, so it runs with three voters and restarts (55,060 states),
and with six and none (8,066). Trust and snapshots raised the first and last searches of the table above to 1,998,605 and 1,917,149 states. The larger searches were not repeated.

The first 24,000 or so seeds on the fixed core had 11 failures. Five were a new deadlock (recovery.md, "Formation"). Six were the new check's own: messages that the earlier schedule had delayed by up to 3 s
crossed the phase's cut, and kept a master alive. The phases now begin after the last such message.
After that, seeds 0 to 29,999 had no failure, and the longest wait of a current quorum was 1,483 ms. Only the last 5,000 ran with the list of resumptions instead of a single one.
31 ended without a verdict. I traced one such run, 1954, on an earlier build: a site was cut off, a second was rolled back, and the third restarted.
