# Two races in the tests that stop a thread

Both could fail a test by chance on an overloaded machine. Neither is a defect of the server.

## The tracer killed the node

`suspend_thread_at_file_creation` steps a thread through its system calls, and detaches by ending the tracing thread. If the traced thread was then in a system call stop that
the tracer had not collected, the kernel delivered that stop's SIGTRAP, and the node died with `fatal signal SIGTRAP`. With `PTRACE_O_TRACESYSGOOD` the stop has no valid signal number.

A traced `dd bs=1` died in 97 of 100 detachments before the change, and in 0 of 100 after it.

## The pool started a thread that was not traced

A worker pool starts another thread when one has been silent for 10 ms. Tracing adds a millisecond to each system call, so under load a new thread took the long command,
and `Announcer` waited until its timeout. It was seen at a load average above 100, and beside a write load.

`Announcer` now hangs the reads of the sort's temporary file through the preloaded library `disk_faults.c`, which matches every thread by its name.
