# `verify --in-place` failed under ordinary writes

- Found by: an independent tester of the operator's tools (a model).
- Symptom: With frequent checkpoints, every node "was not compared: a checkpoint has overtaken the comparison". The background pass silently skipped such ranges.
- Cause: A node discards the hashes of a range if a checkpoint passes their snapshot, and the same 32 MiB were tried three times.
- Fix: An overtaken range is compared in quarters, down to 4 pages, each at its own log position. `verify` and the background pass share that code.
- Rejected: reading the old versions from the snapshot's spill file. That does not tell which pages were free.
- Cost: Under such a load, a range is read more than once.
- Test: `test_in_place_verification_of_equal_nodes_passes_under_writes`.
