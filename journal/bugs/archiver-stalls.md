# The archiver ran on without archiving

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** It retried one follower whose log was damaged, or the secret that had been rotated out, without end.

**Cause.** It chose its source by distance alone, and read the cluster file once.

**Fix.** It prefers the source that has failed least often, and reads the cluster file again after each failure. Its last error is in its exit
message.

**Test.** `test_archiver_leaves_followers_whose_logs_are_damaged` and `test_archiver_follows_a_rotated_secret` in tests/backup/test_tool_faults.py.
