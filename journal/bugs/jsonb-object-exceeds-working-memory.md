# A `JSONB` object with many keys got 54000 on a small node

- Found by: a review of [the fix that counted growing values](growing-values-uncounted.md) (a model).
- Symptom: With a limit of 256 MiB, such an object fitted only up to 3.3 MB. Release 2843095 took 8.3 MB, the limit of a command.
- Cause: The members were nodes of a map, about 96 bytes each. Their sum was also rounded up to a power of two, although a map does not double.
- Fix: Keys and values share one buffer, with 12 bytes of offsets for each member, and the capacities of both count. Storing and reading 640,000 keys in 8.2 MB peaks at 177 MiB, against 191 MiB in 2843095.
- Rejected: Counting the map exactly. Those keys would take 61 MB of the 32 MiB.
- Cost: None was measured.
- Test: `test_object_with_many_keys_fits_up_to_the_size_of_a_command` in `tests/cluster/test_memory_caches.py`. The object in `test_value_counts_while_it_grows` grew to 2,200,000 members, so that it still exceeds the limit.
