# Two candidates without a link split the votes term after term

- Found by: a developer (a model), in the test of a hung follower that an independent tester wrote.
- Symptom: No master for 8 to 25 s, in 4 of 8 runs, although either candidate reached a quorum.
- Cause: Candidates that do not reach each other have the same rank. Each kept its jitter of at most 20 ms, less than a round trip, so both retried together, and the backoff lengthened each round.
- Fix: A candidate draws a new jitter of up to 300 ms for each term in which it asks for votes.
- Cost: The retry of a failed election starts 140 ms later on average.
- Test: `tests/simulation/split_vote_test.cc`. Without the fix, 10 of its 30 seeds fail.
