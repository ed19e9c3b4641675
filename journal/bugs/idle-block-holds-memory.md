# An idle block stopped every large write and job

- Found by: an independent tester of limits (a model).
- Symptom: a `read_only` block on the master fetched one row from each of a few large results. From then on jobs stayed pending, and writes over 256 KiB got 53000 at every node.
- Cause: a portal kept its lease on the working memory until its transaction ended, even after its last row. An idle block keeps its changed pages in the same way, and the user can turn off the idle timeout.
- Fix: suspended portals have a pool of their own, and a finished one frees its rows. A transaction that has been idle for 10 s, and holds memory of a pool that is refusing others, is disconnected with 53000.
- Cost: portals can take another eighth of `memory_limit`, which the page cache yields.
- Test: the first two tests of `tests/cluster/test_held_memory.py`.
