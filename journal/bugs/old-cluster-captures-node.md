# An earlier cluster stopped or captured nodes of a restored one

**Found by** an independent tester of deployment (a model).

**Symptom.** A restored cluster kept the secret and two hosts. When the old hosts returned, those two exited with "belongs to another cluster", or joined the old cluster after a disk replacement.

**Cause.** The old nodes counted as the new members of the same names. An empty node took the cluster ID of any heartbeat.

**Fix.** A node's ID [includes its address](name-taken-for-identity.md). A heartbeat gives an empty node its cluster ID only if a node of its own list has that ID, and none has another.

**Test.** `test_identity.py`: `test_old_cluster_neither_stops_nor_captures_a_node_that_changed_clusters`.
