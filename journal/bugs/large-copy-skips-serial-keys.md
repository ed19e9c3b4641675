# A large `COPY` skipped a serial key that was taken

- Found by: a tester (a model), who compared sequences with PostgreSQL 18.
- Symptom: A `COPY` in steps whose serial key met an explicit one skipped up to about 1,000 keys and loaded every row, where PostgreSQL gives 23505.
- Wrong guess: that the client's node sent the failed step again.
- Cause: The rows of a step run on the direct path and share one undo. When one of them needed SQLite, as to report an error, the step undid all and ran them again, and each function was called a second time.
  So any such row, even a valid one with a value over 64 KiB, left a gap in every sequence that the step used.
- Fix: The step keeps the outcomes of its calls. The rows before the failed one run again on the direct path with those outcomes, and SQLite then runs the failed row with its own.
- Rejected: replaying the outcomes through ordinary single runs. Each would check the deferrable keys that later rows had reported, before those rows exist.
- Tests: `test_serial_key_that_is_taken_fails_the_load` and `test_row_that_leaves_the_direct_path_repeats_no_call_of_nextval`. Both failed before.
