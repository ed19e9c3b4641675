# The archiver and a restore joined two histories by index

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After an accepted loss, the archiver skipped 21 acknowledged writes and exited with 0. A restore of a stopped master's backup with an
archive kept five writes that never committed, and lacked four that had.

**Cause.** Both resumed at an index, without checking that the other log had the same command there.

**Fix.** A node reports the term and the hash of the batch before those that it sends. If they differ from the archive's last batch, or the cluster
stays behind the archive, the archiver exits with 1. A segment records the term before it, and a restore compares the archive's term at the backup's
index. The first attempt compared only terms: a sole node that returns to a copy of its files repeats a term, so the hash was added. A restore still
has only the term, and each command's digest.

**Cost.** Archive format 3. The source reads the archive's last batch once for each request. A restore also reads the segment that holds the backup's
index.

**Test.** `test_archiver_exits_if_its_cluster_uses_archived_indexes_again` and
`test_uncommitted_tail_is_neither_joined_to_an_archive_nor_chosen_as_survivor` in tests/backup/test_histories.py.
