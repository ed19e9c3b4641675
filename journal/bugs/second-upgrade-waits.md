# A second upgrade attempt waits for ever

- Found by: an independent tester of the upgrade fixes (a model).
- Symptom: One node upgraded. The others returned to the earlier release, continued the same history, and crashed. Under this release, no node then serves or exits with the documented refusal.
- Cause: In `directory_upgrade.cc`, a node with a committed tail keeps waiting for a source that has already upgraded, and `check_history_not_forked` finds no fork.
- Fix: A node gives the documented refusal once the nodes that have not upgraded prove a commit after the upgraded checkpoint: one has logged it, or a quorum holds it. It answers its peers for 5 s more, so that they refuse too.
- Test: `test_second_attempt_ends_after_the_same_history_has_continued` in `tests/upgrade/test_faults.py`.
