# The repair spread one damaged page to all nodes

- Found by: an independent tester who reproduced the known bugs (a model).
- Symptom: With one flipped bit on each node, each in another table, no node repaired itself. After writes to those tables, one gave XX001 on all six.
- Cause: A source counted as intact or damaged as a whole, and a node that needed a snapshot took the damaged pages with it.
- Fix: Without an intact source, a node copies one peer, executes the log up to the index of a second, and replaces each damaged page by the one at the same path in that peer's B-tree. It goes on to further peers until none is left. Copying by page number cannot work, since the numbers differ between replicas. A page that no peer has intact still reaches a node that needs a snapshot, and that node's own state goes to `damaged/`: it is at another index, so it cannot supply the page.
- Cost: A merge needs disk for two copies, 176 MiB of caches beyond `memory_limit` while it executes the log, and reads the whole copy page by page. It copies at most 4 GiB below the damaged pages.
- Test: `test_nodes_with_different_damaged_pages_all_end_intact` in `tests/cluster/test_merged_repair.py`.
