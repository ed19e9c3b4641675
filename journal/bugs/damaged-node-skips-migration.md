# A damaged node served other values than its peers after an upgrade

- Found by: an independent tester of the upgrade's fixes (a model).
- Symptom: One node had a damaged index page. Until its repair, it returned NULL for a generated column that its peers had recomputed.
- Cause: The migration skipped the damaged table, and the node then served as if it had the common state.
- Fix: Such a node does not record the upgrade, and receives the snapshot of an intact peer first.
- Cost: It waits for that snapshot, or for all voters to report damage too.
- Test: `test_node_that_cannot_migrate_a_table_serves_only_after_a_snapshot` in `tests/upgrade/test_faults.py`.

## Every voter is damaged

- Symptom: After the upgrade and a merged repair, an index contradicted its table.
- Cause: Each voter skipped its own damaged tables, and the repair joined one node's new index to another's old rows.
- Fix: The repair precedes the migration. A waiting node serves its pages without changing a file. One node combines them and migrates the result, and the others receive its snapshot, even if it lacks a page that no node has.
- Rejected: Skipping the same tables on all nodes would have left their expression indexes stale after the repair.
- Failed attempt: The first version did not wait for non-voters. In 82 random upgrades, a sole voter served without a page that its non-voter had, and nodes with unequal checkpoints waited without an error. An independent tester of the fix (a model) found both too.
- Cost: Every node of the cluster file must start. The pages must hold the same commands. After a crash, voters that are all damaged exit with their data unchanged, and need a clean stop under the earlier release.
- Test: The last four tests in `tests/upgrade/test_damaged_nodes.py`.
- Limit: A node whose schema pages are damaged donates none, because the roots of its tables are unknown. The repair of a running cluster has the same limit. Its files stay in `damaged/`.
