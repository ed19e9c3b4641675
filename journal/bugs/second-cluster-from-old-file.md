# Empty nodes with an old cluster file formed a second cluster

**Found by** an independent tester of deployment (a model).

**Symptom.** A former sole voter, started on an empty directory with its first cluster file, formed a cluster and acknowledged writes while five voters connected to it.

**Cause.** Formation asked only the nodes of the file, and took no time.

**Fix.** Nodes listen for 0.5 s before they form a cluster. One that a formed cluster has contacted forms none, and says that its file is out of date.
A founder adopts a cluster ID only from a listed node. If the other nodes are down, the [membership marker](unmounted-disks.md) prevents the formation.

**Cost.** A new cluster forms 0.5 s later.

**Test.** `IdentityTest.EmptyNodeWithTheFirstClusterFileFormsNoSecondCluster`.

## A contact that reached only some founders

**Found by** the simulator, in seed 13431, after other fixes had changed its history.

**Symptom.** All five founders were wiped, and had their first cluster file. Three had been removed, so the running cluster did not contact them, and one of those recovered as a founder.

**Cause.** Each node judged the formation by its own contacts and its own discovery period. The uncontacted ones could be a quorum.

**Fix.** A recovery reply says whether its sender is still listening, and whether it has been contacted. Either prevents a formation.

**Cost.** A cluster forms 0.5 s after its last node starts. None forms while a running cluster with the same secret claims one of its nodes.

**Test.** `IdentityTest.ContactWithOneFounderPreventsTheFormation`.
