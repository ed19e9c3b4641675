# `--until-index` read a leading zero as octal

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `--until-index 00000000000000000100`, padded like a segment's name, restored to index 64.

**Cause.** CLI11 infers an integer's base.

**Fix.** The option is parsed as a decimal number.

**Test.** `test_restore_takes_a_padded_index_and_leaves_nothing_after_a_failed_write` in tests/backup/test_tool_faults.py.
