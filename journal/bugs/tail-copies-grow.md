# `damaged/tail-*` grew by whole segments

- Found by: an independent tester who reproduced the known bugs (a model).
- Symptom: Four power losses, each with one small uncommitted command, left 115 MiB.
- Cause: The node copied every segment with a part of the tail, and recorded nothing that could prove the copy needless.
- Fix: It copies only the tail's batches, on the log's thread, and records their end. The copy is deleted if the log later commits that position. A tail that never commits stays, since it may be the last copy.
- Cost: None.
- Test: `test_copy_of_a_dropped_log_tail_omits_the_committed_batches` in `tests/cluster/test_untrusted_files.py`.
