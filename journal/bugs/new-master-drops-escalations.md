# A new master dropped a node's escalations for its whole term

**Found by** an independent tester of client histories (a model).

**Symptom.** After a diverged master's batch was dropped, every write at one node waited for ever, while that node reported that it could serve.

**Cause.** Since [the network thread waits for no worker](hung-worker-blocks-consensus.md), the successor announced its term before a busy worker let it truncate its log and start its sequencer.
It discarded the writes that were resent in between, and all later ones of that node as following a gap.

**Fix.** An output that both discards entries and starts the sequencer sends its messages last.

**Cost.** Such a term is announced once the successor's workers are idle. If that takes longer than the election timeout, there is another election. Other elections are unchanged.

**Test.** `test_successor_with_a_busy_worker_loses_no_escalation`, which failed in 3 of 3 runs without the fix. Its first version passed without the fix, because the refusal came before a second worker had started.
