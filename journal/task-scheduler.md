# The master's decisions as a state machine

## Problem

The decisions about a task were spread over `Master`, `Sequencer`, `ParkedTasks` and `CommandQueue`, each with a mutex and reads of the clock. No simulator could run them.
A command also changed thread twice on the master: to a worker, and to the thread that sealed its batch.

## Choice

`TaskScheduler` has them all, and takes the time as an argument. One mutex guards it and installation, so a command locks it twice.

| option | verdict |
| --- | --- |
| The network thread submits under that mutex. | No: installing a large entry would hold up heartbeats. It pushes to a mailbox, which workers drain, or `poll` after 1.8 ms. |
| A worker wakes for each escalation, and a thread seals on a timer. | Replaced. A worker now executes what has queued up, seals, and sleeps until the next round. Whatever arrives before the seal is in the batch, so the wait is the same. |
| A second worker at 12 queued tasks. | Replaced by 1.5 ms of queued work, at the recent mean time of a task. |

None of these was timed alone. The replayer's decisions are not a state machine yet.

## Simulation

`tests/execution_simulation` runs the scheduler with simulated workers and clients, duplicates, cancellations, deadlines and changes of master. It is separate from the consensus simulator, and models
the origin's resending and the record store instead of running them. It has no jobs.

| planted fault | found |
| --- | --- |
| an invalid attempt is installed after three conflicts | yes |
| a long task's permit is never released | yes |
| strict priority | yes |
| long waiters are lost when their reservation ends | yes |
| no reservation after repeated conflicts | only after I added a workload of slower tasks on hot counters |

## One client stops the others

| case | change |
| --- | --- |
| A long write's snapshot blocks checkpoints. | It moves forward if its read set is unchanged. If not, the master aborts it once memory is short, and it runs again with a reservation. |
| 34 slow writes take every thread. | Long tasks get three quarters of a class's threads, and the others wait in order, without one. |
| One function call runs past `statement_timeout`, and commits. | An attempt of over 20 ms of CPU time is long, so it is checked against its deadline and announced. The call still cannot be stopped, keeps its thread without a permit, and pins its snapshot. |

A retried block still has no seniority. The master could reserve a failed block's contended pages for its connection's next command, but a client that never retries would then stall those pages until a timeout.
