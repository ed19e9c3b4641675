# Two voters with different damaged pages did not repair each other

**Found by** an independent tester of the repair (a model).

**Symptom.** Each of two nodes had one damaged page that was intact on the other. Both gave XX001 for good.

**Cause.** A [merge](repair-spreads-damaged-page.md) needed two damaged peers. The node's own pages were never used.

**Fix.** A damaged node that still executes the log counts itself among the sources.

**Cost.** If a page is damaged on both nodes, each now repeats a futile merge, at intervals that double up to 18 hours.

**Test.** The `two_voters` cases of `test_nodes_with_different_damaged_pages_all_end_intact`.
