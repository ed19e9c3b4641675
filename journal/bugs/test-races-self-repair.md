# A test restarted nodes while they restarted themselves

- Symptom: `test_page_that_is_damaged_on_every_node_is_freed_with_its_table` failed in 1 of 24 runs on a loaded machine, because `quorate status` found no master.
- Cause: Once the damaged page is free, a peer can supply a delta, and each node may install one by restarting itself. Two did so together, just as the test began a rolling restart.
- Fix: The test waits until each node has applied the freeing, and then stops all of them, which needs no master. Its checks are unchanged.
