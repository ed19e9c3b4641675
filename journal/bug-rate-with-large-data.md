# The write rate falls with data far larger than memory

- Found by: a developer (a model), with `quorate bench large`; see [large-data.md](large-data.md).
- Symptom: On one node with a `memory_limit` of 256 MiB, on a busy host, updates of random rows ran at 14,000 to 16,000 a second over 1.1 GiB, and at 37,000 to 39,000 over cached rows.
- Status: Open. It needs speed work, and no fix has been attempted since that file's measurements.
- Test: tests/known_bugs/test_known_large_data.py, an expected failure.
