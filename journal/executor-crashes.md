# Work that crashes its executor

A job is stored, so one that crashed a master crashed each successor too. Only a limit of three masters a write protected the cluster from commands.
An entry that crashed a follower did so at each restart.

## Options

None but the last was built.

| option | objection |
| --- | --- |
| Commit "job started" before each run, and fail a job that has started twice. | One more entry and round trip for every job, against a fault that no known SQL causes. It alone would cover SIGKILL. |
| The signal handler writes the job's ID to a file, and that node fails the job when it is master again. | Every voter may crash once first. |
| `siglongjmp` out of the handler. | The process goes on for good with whatever locks and memory the crash left. |
| The handler stops its thread. Another thread logs the failure, waits up to 1 s for its commit, and restarts the process. | The process runs on for a moment after a crash. |

The last costs a command two stores to a thread-local pointer. Followers check all that the master sequences in that moment. If the stopped thread
holds a lock that the report needs, the handler ends the process after 5 s. A crash with an unrelated cause fails an innocent command with XX000,
which has no effect and can be retried.

A follower cannot change the log, so it writes the entry's position to a file. At the second crash there it refuses the entry, and the rules for divergence
apply. One crash is not enough, since a refusal can cost a snapshot.

An unexpected exception needs no restart: it fails the command on the master, and is a refusal on a follower.

## What the crashed process may still do

At first it ran on unchanged for up to 5 s, so it could flush, vote and checkpoint pages from a corrupt heap, with fresh checksums. Restarting from the signal handler
would stop that, but then no other node learns of the failure, and a job crashes every voter once. Instead the handler sets a flag. Any other thread stops for good
when it is about to write, flush, rename or remove a file, to apply records, or to return an execution's result. Without a flush there is no vote.

The network thread still sends the one entry that fails the command, and counts the followers' votes for it. They execute it themselves. That is the remaining
exposure. It lasts until that entry commits, 1 s at most, or until the process is 2 s old, or 5 s if the report blocks on a lock. A single node cannot commit
that entry any more, so the job's ID also goes to the crash history, and the next run fails the job.

A crash while preparing an announced command was first remembered by the announcement's position. Once a master without voting followers resigned, each new term announced
the job again, and crashed both followers again, in 3 of 4 runs for the whole 35 s. It is now remembered by the command's ID.

## Test

The product has no hook for this. `test_executor_crashes.py` sends SIGSEGV to each executor thread of its own nodes that computes for 0.3 s
without a break, which repeats like a deterministic crash. A job or command then costs exactly one restart.
