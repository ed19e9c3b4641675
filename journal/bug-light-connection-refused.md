# Deep pipelines got a light connection refused

- Found by: an independent tester of limits (a model).
- Symptom: two connections that pipelined 100 kB writes on a narrow link made a third of the small `high` writes of another connection fail with 53000.
- Cause: the limit on the bytes of a node's outstanding writes knew neither connections nor priorities.
- Fix: a write of up to 16 KiB from a connection with fewer than four outstanding ones may pass the limit, the further the higher its priority.
- Cost: outstanding writes can take up to three times their share of 1/64 of `memory_limit`.
- Test: `WriteTrackerTest.AdmitsLightConnectionWhilePipelinesFillTheShare`.
