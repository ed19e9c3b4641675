# A node took tmpfs for a disk

- Found by: a review of the code's assumptions about Linux (a model).
- Symptom: From Linux 6.6, a node started on `/dev/shm` without a word, and voted for writes that no disk had.
- Cause: The check of the host took `O_DIRECT` as proof of a fit file system, and tmpfs accepts it since that version.
- Fix: A node refuses tmpfs and ramfs for its data directory, its log and its state, unless `QUORATE_ALLOW_DATA_IN_MEMORY` is set. The local cluster and the tests set it.
  It is no key of the cluster file, since that file is copied to production hosts.
- Test: `test_data_directory_in_memory_is_refused` in `tests/cluster/test_environment.py`.
