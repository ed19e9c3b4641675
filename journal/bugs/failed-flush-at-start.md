# A failed flush of the data directory at start-up ended the process

- Found by: an independent tester who reproduced the known bugs (a model).
- Symptom: After one EIO, `quorate serve` exited instead of restarting itself.
- Cause: The data directory was opened outside the handler of storage failures.
- Fix: Storage and file system errors during the whole start-up restart the node. A path that is no directory, or is not accessible, still ends the process.
- Cost: None.
- Test: `test_node_restarts_if_the_first_flush_of_its_directory_fails` in `tests/cluster/test_untrusted_files.py`.
