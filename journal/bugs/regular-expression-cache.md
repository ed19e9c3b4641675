# Cached regular expressions were not counted

- Found by: an independent tester of limits (a model).
- Symptom: 32 connections that matched `^\w{1,255}$` took a node with a limit of 512 MiB to 1,500 MiB, and 800 MiB stayed.
- Cause: each thread kept 8 programs of up to 8 MiB, and compiling one was not charged.
- Fix: all threads share one cache of 1/32 of `memory_limit`, at least 32 MiB. A small program is limited to 512 KiB, so that many fit. Compiling or matching a large one reserves working memory.
- Cost: a lock for each match. A statement with more large patterns than fit compiles them for each row.
- Test: `test_large_regular_expressions` in `tests/cluster/test_memory_caches.py`.
