# After a power loss, writes wait for the replay

**Found by** the developers (models), in the benchmark `crash-all`. **Open.** It costs time, and no data or answer.

**Cause.** A node executes its log from the last checkpoint before it joins: up to 800,000 entries, or 30 s of commands.

**Why it stays.** A write must see all earlier ones, so no node can execute or vote for one before its replay ends. Joining earlier would save only the election.
That leaves more frequent checkpoints, which by [calculation](../checkpoint.md#the-replay-after-a-restart) double the bytes that delay the log's flushes. That was not built. It would only shorten the replay: none remains only if every commit waits for a checkpoint. A clean stop leaves nothing to replay.

**Test.** Expected to fail: `test_restart_after_a_crash_needs_no_replay`.
