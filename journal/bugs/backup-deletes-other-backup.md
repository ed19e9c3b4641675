# A failed `backup` deleted the finished backup of another run

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Two runs had one `--output`. The second finished, and the first then failed and emptied the directory. A restore whose write failed on
another thread left its files instead.

**Cause.** An output directory was checked to be empty, but not claimed. The handler of other threads' errors ended the process without any
destructor.

**Fix.** A run creates `lock` with `O_EXCL`, which also works between hosts on a network file system, and lists the directory again. The handler
removes every unfinished output. `export` checks again that its file is absent before it renames.

**Test.** `test_second_run_cannot_use_the_output_of_a_waiting_one` and `test_restore_takes_a_padded_index_and_leaves_nothing_after_a_failed_write` in
tests/backup/test_tool_faults.py.
