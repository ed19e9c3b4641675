# An upgrade waits for ever for a damaged node whose log the others cannot execute

- Status: Open.
- Found by: a developer (a model), by reading the [fix for a damaged source](bug-upgrade-waits-for-damaged-source.md). Another reproduced it.
- Symptom: Of three nodes of 2843095, the one with the latest state has a damaged page. It upgrades, and the others repeat "the snapshot is interrupted: page 3 of the source is damaged". The cluster did not serve within the test's 20 s. Without the damage, it does.
- Cause: `try_fold_source_log` is the only other way to that state. It fails with "log lacks the batch" if the source has trimmed its log, and with "has other effects" if a view gets another translation. Nothing then selects another source.
- Why it is open: No fix was attempted. With inexact digests, nodes with different checkpoints could [store different definitions](bug-upgrade-splits-definitions.md). To proceed without the source, the others would have to make it discard a state that it has already upgraded, and the protocol has no such step. Reading the trimmed part from a node's own log would help only nodes that have it.
- Workaround: Stop all nodes, move the source's data directory away, and start them. In one run of each case, the cluster then had the acknowledged writes, and `verify` passed. The other nodes must be intact.
- Test: `tests/known_bugs/test_upgrade_from_damaged_source.py`, an expected failure.
