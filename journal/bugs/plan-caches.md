# Plan caches took a node past its limit for good

- Found by: an independent tester of client histories (a model).
- Symptom: after 30 s of multi-row INSERTs of varying length an idle node stayed at 600 MiB with a `memory_limit` of 512 MiB, and refused every block with 53000.
- Cause: each SQLite connection kept up to 512 plans whatever their size. Each worker thread has connections of its own, and nothing closed those of an idle thread.
- Fix: plans count their bytes. All caches share 1/32 of `memory_limit`, and one may take a quarter of that. The memory guard closes idle connections while plans fill half of the share or memory is exhausted, which also frees their schemas, procedure bodies and pages.
- Cost: two uncontended locks for each command. A working set of plans past the share is compiled again.
- Test: `tests/cluster/test_memory_caches.py`.
