# A node acted on the membership of a partial or old log

**Found by** an independent tester of replication (a model).

**Symptom.** In a cluster that had grown from one voter to six, that voter's disk was replaced. Restarted during its catch-up, it became master of a
one-node cluster, acknowledged writes, and made the other five stop with the conflict alarm. An old copy of its directory did the same.

**Cause.** A node's membership is that of its log prefix, and recovery was satisfied by that membership's voters. For a membership that spans two sites this is sound,
since its next change is on a disk outside any one bad site. For one within a site it is not. One peer with a higher term could then exclude any node.

**Fix.** `DurableState::is_log_partial` keeps a disk that began empty from counting as a copy. With a single-site membership and no recovered voter, recovery listens for 0.5 s,
asks any node that pings it, waits for the cluster file's other voters, and never ends below a commit that a peer has reported. `HistoryGuard` stops a node only if
the other history blocks its quorum, or has outgrown its single site.

**Cost.** A single-site cluster starts 0.5 s later, or 3 s if its file lists a voter that is down and no member.
An undetectable copy of a former sole voter that reaches nobody still commits alone, unless [its marker](former-sole-voter-commits-alone.md) is current. It stops on first contact, and the others go on.

**Test.** `IdentityTest.PartialLogDoesNotReviveTheFirstMembership`, `CopyFromBeforeTheGrowthCatchesUp`, `DetectableCopyWaitsForTheVotersOfItsClusterFile`, `FormerSoleVoterDoesNotExcludeTheQuorum`.
`RecoveryTest.SingleNodeFormsAndRestartsAfterTheDiscoveryPeriod` allows the 0.5 s.

## A lagging voter confirmed the old membership

**Found by** the simulator, in seed 62941. a2 missed the growth beyond its site. a1 and a3 were rolled back to before it, and recovered on a2's word without the later commits.

**Cause.** One recovered voter counted as proof that the cluster had not grown, but the growth needs only a quorum.

**Fix.** The recovered voters must intersect every quorum.

**Cost.** If most voters of a single site restart beside a running one, they wait 0.5 s, and for any further voter of their cluster file.

**Test.** `IdentityTest.LaggingVoterDoesNotConfirmCopiesFromBeforeTheGrowth`.

## That fix stops a single site whose file lists a non-member

**Found by** an independent tester of the fix (a model). Two of three voters restarted while their cluster file listed a removed or a future node, and waited for it without limit.

**Rejected fix.** Waiting only 3 s passed the tester's script. But undetectable copies from before a growth, beside a lagging voter, then resumed without the later commits.
Their disks, files and messages equal those of voters whose file lists a future node.

**Fix.** A majority votes for a growth, so a majority of the disks must be rolled back to hide it. The timeout applies if the fault model of the grown cluster excludes that many bad disks:
for one more voter in the same site. The same rollback already loses commits in a cluster that never grew.

**No fix exists** for a voter in another site, or for two more beside three. There the rollback is within the fault model, and gives the nodes the same inputs. The wait stays, since it loses nothing, and `wait_reason` names the remedy.

**Test.** `IdentityTest.TwoOfThreeVotersRestartAlthoughTheirFilesListANonMember`, `tests/cluster/test_single_site_restart.py`. Expected to fail: `test_single_site_restarts_although_its_file_lists_a_node_of_another_site`.
