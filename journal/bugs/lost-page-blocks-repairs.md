# A page that no node had intact stopped other repairs and writes

- Found by: an independent tester of storage (a model), and one of the known issues.
- Symptom: A node never received its damaged records. A write to such a page left the cluster without a master for 2.9 s.
- Cause: A node that could go on refused every delta with a damaged page. And each node counted as unhealthy until two searches for a source had failed.
- Fix: It takes the delta if that repairs anything else. A page that all reachable peers report as damaged gives XX001 at once, and leaves the node healthy.
- Cost: None without damage.
- Test: `test_page_that_all_nodes_have_damaged_does_not_prevent_the_repair_of_records` and `test_page_that_all_nodes_have_damaged_leaves_the_master_in_place` in `tests/cluster/test_repair_interactions.py`.
