# An idle node kept the write window of an earlier overload

- Found by: an independent tester of replication and recovery (a model), after a storm of 5,000 connections.
- Symptom: 15 s after a stall of 0.6 s, with no load in between, 184 of 200 pipelined inserts got 53000. 2843095 does the same.
- Cause: Only a round of completions removed the window, and an idle node has none.
- Fix: The periodic `WriteWindow::check_backlog` removes it after 500 ms without an outstanding write.
- Relative: A former master kept its last `quorate_master_queued_tasks` and `quorate_master_unapplied_entries`. Its destructor now clears them (`test_former_master_reports_no_queued_tasks`).
- Not changed: `can_vote` stays true on voters whose full `TMPDIR` stops all commits, since it compares votes with commits. `quorate status` exits with 1 then, and their logs name the cause.
- Test: `AdmissionTest.WindowIsRemovedOnAnIdleNode`.
