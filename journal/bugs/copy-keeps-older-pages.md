# A node on a file copy served pages of an earlier checkpoint

- Found by: an independent tester of the known issues (a model).
- Symptom: After a transfer of 30, a `linearizable` read gave 70 and 100. The copier had read the second half of the database file first.
- Cause: An older page has a valid checksum, and a checkpoint number of the history. [The earlier fix](live-copy-mixes-checkpoints.md) finds only later pages.
- Fix: A directory whose lock file has another inode gets the marker `is_unchecked_copy`. Until the node has compared every page with a peer's, it serves no client and no backup, outvotes nobody, and is a snapshot's source only as a last resort. It keeps voting, since a vote compares digests, and since a cluster of copies would otherwise have no master.
- Cost: A copied node serves later, by its size divided by at most 400 MiB/s, and twice that if pages differ. One peer reads as much.
- What remains: A sole voter only warns, and so does a copy whose layout no peer has, as after an upgrade from 0.3.0. At first that took peers that were all unchecked copies, and some nodes of an upgraded copy waited without limit once others had confirmed each other (`test_directories_keep_their_answers`). A local check was considered: a page with a later write in the summaries should have no lower checkpoint number. But repairs and deltas renumber pages, and merged summaries lose the indexes, so it would refuse intact copies. Records are not compared.
- Test: `tests/cluster/test_copied_directories.py`. Expected to fail: `test_copy_of_a_single_node_serves_no_pages_of_two_checkpoints`.
