# A node could exit without a log line

- Found by: an independent tester of the fixes (a model), who [saw a master exit so](unexplained-failures.md) once. That exit's cause is still unknown.
- Cause: Only a fatal signal during an execution was reported. One on any other thread printed nothing, as did `SIGHUP` and the other signals that end a process by default,
  and `SIGTERM` during a start or a restart.
- Fix: `serve` writes the signal, its thread, and its sender or fault address before the signal takes effect. Each thread that Quorate starts has a signal stack, for a stack overflow.
  `SIGKILL`, which the kernel also sends when memory runs out, cannot be reported. Real-time signals are not.
- Also read: `SIGPIPE` and `SIGXFSZ` are ignored. The page spill file is allocated before it is mapped, so a full disk raises no `SIGBUS`. The server's other calls of `_Exit` and `abort`
  print their cause first, and `std::terminate` ends in `SIGABRT`.
- Cost: 64 KiB of untouched memory for each thread.
- Test: `test_log_names_the_signal_its_thread_and_its_sender` in `tests/cluster/test_fatal_signals.py`.

An independent tester of this change (a model) found that the first process of a container logged a fatal signal which the kernel then discarded. It now logs none that `kill` sends (`test_first_process_of_a_container_logs_no_signal_that_it_survives`).
