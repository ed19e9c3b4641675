# Voters restarted together for their repairs

- Found by: a review of changed tests (a model).
- Symptom: Two of three nodes restarted at once, and writes stopped. They also restarted to repair a page that a `DROP TABLE` had freed. A test had been changed to avoid that.
- Cause: A repair waited for no turn. A peer that had freed the page counted as an intact source before this node's checkpoint had freed it too.
- Fix: A voter announces its restart, and then asks the others. It goes on when all are current and none has announced one; the lower ID wins a tie. The others remember who has asked, so they tell its absence from an outage. When a source first turns up, the node writes a checkpoint and reads the page again. That alone did not suffice, since a damaged source frees the page in the checkpoint that ends its transfer. So a node also discards a snapshot in which its damaged pages are free.
- Cost: A repair waits 3 s if a voter is down, and up to a minute for another's restart.
- What remains: With a voter down for good, the restart still interrupts the writes that need this node's vote.
- Test: `test_voters_restart_for_their_repairs_in_turn` in `tests/cluster/test_repair_interactions.py`. `test_page_that_is_damaged_on_every_node_is_freed_with_its_table` has its rolling restart again.
