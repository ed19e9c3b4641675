# A damaged node served other values than its peers after an upgrade

- Found by: an independent tester of the upgrade's fixes (a model).
- Symptom: One node had a damaged index page. Until its repair, it returned NULL for a generated column that its peers had recomputed.
- Cause: The migration skipped the damaged table, and the node then served as if it had the common state.
- Fix: Such a node does not record the upgrade, and receives the snapshot of an intact peer first.
- Cost: It waits for that snapshot, or for all voters to report damage too.
- Test: `test_node_that_cannot_migrate_a_table_serves_only_after_a_snapshot` in `tests/upgrade/test_faults.py`.

## Still open

If every voter is damaged, each skips its own tables, and a merged repair joins one node's new index to another's old rows: `tests/known_bugs/test_upgrade_of_damaged_nodes.py`.
The fix above does not cover that. Two remedies were considered, but not implemented. Taking one node's damaged snapshot everywhere would lose the pages that a merge saves.
Skipping the same tables on all nodes needs a durable agreement on their names.
