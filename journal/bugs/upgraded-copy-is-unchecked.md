# A file copy was not checked if its first start was the upgrade

- Found by: an independent tester of the upgrade (a model).
- Symptom: A copy of a 0.4.0 node with pages of two checkpoints served old rows beside two intact peers. As the master, it then gave its pages to both with the copy of the layout, and an acknowledged update was lost on all nodes.
- Cause: The upgrade rebuilt an index from the old rows, so the copy got another layout ID because it was wrong. [The check](copy-keeps-older-pages.md) gave up whenever all peers had other layouts.
- Fix: If no peer is an unchecked copy, or all peers share one layout, the node takes a snapshot before it serves. It still only warns if its layout differs in the run that has installed a snapshot, since it then has other libraries.
- A failed first fix: any peer that was no copy, or any two copies with one layout, sufficed. In an upgrade of six copied directories of 0.3.0, whose layouts differ, three nodes then gave up their pages together.
  That ended the quorum, and their snapshots never came. `test_plain_build_opens_stopped_directories` hung on it in one of its runs. The present conditions hold for one node at most.
- Cost: An intact copy with its own layout takes a snapshot too. One with other libraries does so again at each start.
- What remains: If the copy has the latest checkpoint of the earlier release, the upgrade itself sends its pages to the others (`test_copy_with_the_latest_checkpoint_does_not_replace_intact_pages`).
- Test: `tests/upgrade/test_copied_nodes.py`.
