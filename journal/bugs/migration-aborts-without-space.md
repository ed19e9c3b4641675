# A migration aborted when `TMPDIR` was full

- Found by: an independent tester of the operator's tools (a model).
- Symptom: The upgrade, and the restore of an earlier backup, ended with SIGABRT and named no cause. `restore` left its output. 2843095 did neither.
- Cause: `NondeterministicError` is no `std::exception`, so `main` did not catch it.
- Fix: `main` reports it for every subcommand, which also unwinds the stack.
- Test: `test_restore_reports_a_full_temporary_directory`.
