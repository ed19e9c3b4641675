# A parked write ignored its timeout and cancellation

**Found by** an independent tester of the known issues (a model).

**Symptom.** A write that waited for a long command's reservation got 40003 instead of 57014. The connection's later writes to other tables waited 5 to 9 s behind it.

**Cause.** The scheduler's tick resumed interrupted tasks that waited for a long-task permit, but not those that waited for a reservation.

**Fix.** One scan, every 20 ms, resumes both kinds, which then fail. It costs a visit of each parked task. A command that waits for `JobThrottle` is not covered.

**Tests.** `test_write_to_reserved_table_stops_at_its_timeout` in tests/cluster/test_long_commands.py, and `LongTaskTest.ParkedTaskResumesAtItsDeadlineOrCancellation`.
