# The status page misled in six situations

- Found by: a tester of an earlier release (a model).
- Symptom: It showed a pending election after the loss of two sites and on the minority side of a partition, "Healthy" at 1,500 refusals a second, 498 ms for 280 ms, 0 for two writes a second, replay as commits, and only dimmed when its node died.
- Cause: The page had one text for every state without a master, and no rule for refusals. The write counter was sampled, and the histogram had no bucket between 250 and 500 ms.
- Fix: New states "No quorum", "Recovering" and "Overloaded"; commits count only under a master; the header stays in view, and charts have gaps; an exact write counter; finer buckets.
- Cost: One atomic addition for each write.
- Test: `tests/cluster/test_status_page.py`.
