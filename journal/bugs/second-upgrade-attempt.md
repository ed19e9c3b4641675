# A second attempt at an upgrade overwrote acknowledged writes

- Found by: a third independent tester of the operator's tools (a model).
- Symptom: The master upgraded with its uncommitted log, and its site failed. The others returned to 2843095 and acknowledged writes. In the next attempt they replaced their state by the master's snapshot.
- Cause: Checkpoints were ranked by index. A log that lacked the latest one's position reported no tail after it.
- Fix: A node whose log has a later term, but not that position, exits with its data unchanged and names the upgraded node.
- Failed attempt: The first check skipped checkpoints of equal index and different terms, as a tester of the fix showed.
- Relative, found by a developer (a model) through a failure of the test: A node skipped the check if the upgraded one connected between its two requests for reports, and then upgraded on its own. It now starts over. The test starts the upgraded node last, which failed three of three runs before.
- Cost: The operator must move that node's directory away.
- Test: `test_second_attempt_keeps_the_writes_since_the_first` in `tests/upgrade/test_faults.py`.
