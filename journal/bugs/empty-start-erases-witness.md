# A start without the volume erased the witness

- Found by: an independent tester of consensus (a model), before the release.
- Symptom: A node started once on the empty mount point of its detached volume. A sole voter then served an older image of that volume without waiting. With its own volume and a site down, a voter waited for `trust-disk`.
- Cause: The empty run stored its own [witness](../witness.md), which has no cluster's ID, and so is ignored by every later start.
- Fix: A run leaves the stored witness alone until it has a cluster's ID. Before that it can promise that cluster nothing.
- Test: `test_rollback_is_detected_after_a_start_without_the_volume`, `test_disk_is_trusted_after_a_start_without_the_volume`.
