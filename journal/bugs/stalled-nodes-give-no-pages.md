# Nodes that damage has stalled give no pages to a repair

- Found by: an independent tester of storage (a model), who damaged different pages of three nodes under a write load. It happened in 2 of 9 runs, and in 1 of 16 with e1da65a.
- Symptom: The same pages ended up damaged on all nodes, and their rows gave XX001. The only intact copies were in the followers' `damaged/`.
- Cause: Each follower met its own damage in a committed command, and stopped executing. The merge of snapshots needed a donor at or above the source's commit index, so neither could be one, not even for itself.
  After 10 s a follower installed the master's state with its damage.
- Fix: Each checkpoint records the index of each page's last write, so any two nodes know which pages they share ([differential-sync.md](../differential-sync.md)). A read of a damaged page waits for a peer's copy, so a follower mostly does not stall.
  One that has stalled gives and takes pages all the same, and restarts its replay. A snapshot leaves unchanged pages alone, and takes the source's damaged ones from any node.
- What remains: A stalled node takes over damage only if the page has changed since it stopped, and no reachable node has the new version or the pages to compute it. Its own state then goes to `damaged/`. The same holds if it cannot
  prove that its page is current: in the minutes after an upgrade, while layouts differ, or if the last write is in a merged summary without exact indexes.
- Tests, in `tests/cluster/test_damage.py`: `test_stalled_node_keeps_and_shares_a_page_that_is_damaged_on_all_peers`, `test_write_that_meets_the_damage_of_both_followers_spreads_none_of_the_master` and
  `test_nodes_whose_replays_all_meet_damage_repair_each_other`. All three failed before the fix.
