# Replaying large commands takes a follower past its memory limit

- Found by: an independent tester of the fixes (a model), whose jobs of 26 MB took one of three nodes to 438 MiB with a limit of 256 MiB.
- Symptom: A follower that caught up on 40 such commands peaked at 302 MiB. One run of 2843095 stayed within the limit, so this may be a regression.
- Probable cause: The log is never refused memory, and a follower executes several entries at once, each of which fitted the master's pool alone.
- Open: No fix was attempted. Making every entry but the oldest wait for the pool should bound it.
- Test: `tests/known_bugs/test_known_memory_bugs.py`.
