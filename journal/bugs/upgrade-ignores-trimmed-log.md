# An upgrade ignored a later checkpoint whose log was trimmed

**Found by** a second independent tester of the operator's tools (a model).

**Symptom.** With site c long stopped and site a rolled back, both upgraded at their old checkpoint, served 0 of 343 rows, and acknowledged a write
that then disappeared.

**Cause.** A log that starts after the asker's checkpoint reported no tail, although its own checkpoint proves later commits.

**Fix.** Such a node reports a committed tail, so the others wait for its state.

**Test.** src/node/upgrade/trimmed_log_test.cc.
