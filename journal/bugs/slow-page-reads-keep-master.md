# Slow page reads kept a master, and a voter with a backlog won elections

- Found by: an independent tester of the known issues (a model).
- Symptom: With reads of 200 ms in the master's site, 5 writes a second and no handover. A winner that read slowly stopped writes for 8 to 12 s. A needed follower whose reads hung stopped them for 5 s.
- Cause: Placement saw only log flushes, and elections ignored the backlog of execution. A hung read counted only after 5 s.
- Fix: Page reads count like flushes: over 50 ms for 3 s is slow, and one of 1.5 s is hung. A voter whose votes are 1 s behind the commits campaigns last.
- Cost: One read of 1.5 s ends a mastership, as one such flush does.
- Test: `tests/simulation/slow_execution_test.cc`.
