# A slow checkpoint stopped the votes of a voter that the quorum needed

- Found by: a developer (a model), in the test of a slow voter that an independent tester wrote.
- Symptom: With one site down and flushes of 250 ms on one other voter, writes stopped for 11 s whenever that voter wrote a checkpoint.
- Cause: A step of a checkpoint has many flushes. After 5 s in one step the node counted as unhealthy and granted no pre-vote, although its log and replay worked.
- Fix: A stalled checkpoint makes a follower unhealthy only once replay waits for it. Until then the node counts as slow, so the mastership avoids it.
- A regression of the first fix, found by an independent tester (a model): the checkpoint still counted on a master. If every node's was stalled, the master resigned,
  was then healthy, and won again, for 20 to 47 terms a second. The rule is now the same in every role.
- Cost: None.
- Test: `tests/cluster/test_stalled_checkpoint.py`.
