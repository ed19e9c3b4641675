# A slow backup or snapshot never ended under steady writes

- Found by: an independent tester who reproduced the known bugs (a model).
- Symptom: At 2 MiB a second, a backup had received 220 MiB of a 39 MiB database after 110 s. A wiped node behind a narrow link never rejoined.
- Cause: Each checkpoint added its pages to the copy faster than the receiver took them.
- Fix: Once two checkpoints have overtaken a copy, the source reads ahead into a file until it reaches a last chunk. The receiver asks all nodes to keep the log from that checkpoint. Slow rounds of records are repeated at most twice.
- Cost: Up to twice the database's size on the source's disk, if twice that is free, and up to 4 GiB more log on each node.
- Test: The first two tests in `tests/cluster/test_slow_copies.py`; `TrimsNoBatchThatIsRetained`.
