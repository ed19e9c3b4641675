# A peer that had stopped blocked a formation

**Found by** an independent tester of the consensus fixes (a model).

**Symptom.** A removed node contacted empty nodes. After it had stopped, they still waited for it to stop.

**Cause.** `Recovery::has_heard_of_cluster` never expired.

**Fix.** A contact expires after 10 s. A master's does not, since its cluster may commit behind a partition; the wait reason then asks for a restart.

**Cost.** An empty node with an outdated cluster file and no marker, which has heard only followers, forms a cluster after a partition of 10 s.

**Test.** `test_contact_from_a_node_without_a_master_expires`, `IdentityTest.ContactFromAMasterDoesNotExpire`.
