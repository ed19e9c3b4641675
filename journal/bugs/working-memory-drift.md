# A statement escaped the limit on working memory

- Found by: an independent tester of queries (a model).
- Symptom: One read took a node with a `memory_limit` of 512 MiB to 1,494 MiB.
- Cause: An allocation was charged its requested size and credited its usable size, so each pair lowered the count.
- Fix: It is charged its usable size.
- Cost: One more call of `malloc_usable_size` for each allocation.
- Test: `FreedAllocationsDoNotRaiseTheLimit` in `src/sql/working_memory_test.cc`.
