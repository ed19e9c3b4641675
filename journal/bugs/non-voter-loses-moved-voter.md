# A running non-voter did not follow a sole voter to another address

**Found by** an independent tester of the consensus fixes (a model).

**Symptom.** The non-voter refused writes with 57P03 until it restarted.

**Cause.** A recovered node takes its peers from its own log, and the voter had a new ID.

**Fix.** A non-voter whose only voter is silent asks an unknown sender of pings for its membership. If the sender is a voter of that name with a more recent log, the non-voter recovers again, as after a restart.

**Cost.** None.

**Test.** `test_running_non_voter_follows_a_sole_voter_to_another_address`.

## Voters that were all replaced

**Found by** the simulator, in seed 3215. A non-voter was cut off while every voter that it knew was replaced. It never followed the new ones.

**Fix.** The rule covers any node that is no voter, and none of whose voters follows a master. It recovers again once a later voter, which has it as a member, makes contact.

**Test.** `IdentityTest.NonVoterFollowsAfterAllItsVotersWereReplaced`.
