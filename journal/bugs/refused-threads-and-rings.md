# A refused thread or `io_uring_enter` stopped a node

- Found by: an independent tester of the known issues (a model).
- Symptom: At a limit of threads, a pool that grew restarted the node. Where only `io_uring_setup` was allowed, a scan of a cold table never ended.
- Cause: Both calls were assumed to succeed, or to fail only for a moment.
- Fix: A pool goes on with its workers. A ring submits one empty operation when it opens, and its users fall back to blocking reads if that fails.
- Cost: One system call for each ring.
- What remains: A pool's first worker and the other threads that start on demand, such as those of verification, are still required.
- Test: `tests/cluster/test_system_limits.py`.
