# A long command committed after its cancellation

**Found by** independent testers of the storage layer and of the guards (models).

**Symptom.** An `INSERT` of 2.5 s, cancelled or disconnected just after its announcement, committed 2 s later. With a `statement_timeout` between one and two
execution times it got 40003, committed, and stopped all commits for 5 to 9 s.

**Cause.** A cancellation or deadline ended the wait for followers, and the master then sequenced the attempt. Followers had not finished it, so every later vote waited.

**Fix.** The worker checks for an interruption after the wait, and fails the command with 57014. The failure's entry ends the followers' preparation.
Cost: `statement_timeout` must cover the wait, so at least 2.25 execution times.

**Test.** `test_cancelled_command_does_not_commit_after_its_announcement` in tests/cluster/test_long_commands.py.
