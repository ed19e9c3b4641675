# A command that read a large value from a slow disk stopped all writes

- Found by: an independent tester of consensus (a model).
- Symptom: The master's disk took 60 ms a read, and one write replaced a cold value of 1 MiB. The handover took 45 to 57 s, and nothing committed meanwhile. A change of membership waited likewise.
- Cause: Both pause the sequencer, which waits for its workers. SQLite reads or frees a value's whole chain of pages in one step, so no interrupt check came. Only a required handover had a timeout.
- Fix: The VFS checks for an interrupt at every eighth page that a statement reads, if 20 ms have passed. That also serves timeouts and cancellations. And a master with a slow disk gives the pause 300 ms, and then resigns without it.
- Cost: One read of the coarse clock for every eight pages that SQLite's own cache lacks.
- Test: `tests/cluster/test_slow_page_chains.py`, `ElectionTest.MasterLeavesASlowDiskAlthoughACommandDoesNotEnd`.
