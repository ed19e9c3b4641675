# A node waited for ever for a source whose disk hung

- Found by: an independent tester of replication (a model).
- Symptom: A snapshot transfer never ended, and a non-voter stopped serving, although healthy sources were up.
- Cause: The receiver polled for the source's checkpoint without a limit. A non-voter's choice of a source ignored whether that could vote.
- Fix: A source whose checkpoint has made no progress for 10 s ends the transfer, and reports the stall to the next search. A fetching node prefers sources that can vote and execute.
- Cost: None.
- Test: The last two tests in `tests/cluster/test_slow_copies.py`.
