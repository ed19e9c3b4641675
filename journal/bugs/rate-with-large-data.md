# The write rate falls with data far larger than memory

- Found by: a developer (a model), with `quorate bench large`; see [large-data.md](../large-data.md).
- Symptom: On one node with a `memory_limit` of 256 MiB, on a busy host, updates of random rows ran at 14,000 to 16,000 a second over 1.1 GiB, and at 37,000 to 39,000 over cached rows.
- Status: Open. [Prefetch](../prefetch.md) has narrowed the gap: one node holds 40,000 a second on 2 TB, but not the peak of 80,000.
- Test: tests/known_bugs/test_known_large_data.py, an expected failure.
