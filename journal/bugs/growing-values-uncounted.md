# A value was charged only once it was complete

- Found by: an independent tester of limits (a model).
- Symptom: 24 connections that each sent one `replace` or `format` took a node with a limit of 512 MiB to 2,047 MiB. `JSONB` and array parameters, and millions of `job_state` calls in a write, passed a limit of 256 MiB.
- Cause: These built up to 64 MiB, or a map or vector of parts, outside SQLite's allocator. Only the size limit of a value was checked meanwhile.
- Fix: The checks of a value's and an array's size also reserve working memory, as do the members of a `JSONB` object and the read set of records.
- Cost: Such a value counts up to twice, so small nodes give 54000 sooner: with 256 MiB, a `JSONB` object of short members fits up to 3.3 MB instead of 8.3. A command that reads a record makes one more virtual call.
- Test: `test_value_counts_while_it_grows` and `test_read_set_of_records_counts_as_working_memory`.
