# Empty nodes with an old cluster file formed a second cluster

**Found by** an independent tester of deployment (a model).

**Symptom.** A former sole voter, started on an empty directory with its first cluster file, formed a cluster and acknowledged writes while five voters connected to it.

**Cause.** Formation asked only the nodes of the file, and took no time.

**Fix.** Nodes listen for 0.5 s before they form a cluster. One that a formed cluster has contacted forms none, and says that its file is out of date.
A founder adopts a cluster ID only from a listed node. If the other nodes are down, the [membership marker](bug-unmounted-disks.md) prevents the formation.

**Cost.** A new cluster forms 0.5 s later.

**Test.** `IdentityTest.EmptyNodeWithTheFirstClusterFileFormsNoSecondCluster`.
