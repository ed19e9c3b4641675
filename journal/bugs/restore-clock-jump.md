# A clock jump made `restore --until-time` omit every later commit

**Found by** a second independent tester of the operator's tools (a model).

**Symptom.** The archiver's source was an hour ahead for 4 s. A restore to any time in that hour ended before the jump, and exited with 0.

**Cause.** A segment's times came from the source's clock alone, and the restore stops at the first segment past its target.

**Fix.** A segment's earliest time is the earlier of the source's and the archiver's, and its latest time the later. A restore refuses a target inside
such a wide range. Searching the later segments for a step backward was rejected: it reads the whole archive, and misses a jump that lasts longer than
its size.

**Relative,** found by an independent tester of client histories (a model). With the archiver on its source's host, both clocks were 20 s slow, and the restore
included later commands. The times now also cover the clock that a quorum has reached, which the source knows from its pings.

**Relative,** found by an independent tester of the fixes (a model). A backup took its time only from its own host, so with a slow clock there, a restore
accepted one that held later commands. It now takes the latest of that clock, its source's and a quorum's. A stopped node's backup has only the first.

**Test.** `test_restore_to_a_time_is_refused_after_a_jump_of_the_nodes_clock` in tests/backup/test_tool_faults.py.
