# The front end's threads

## Problem

At 40,000 commands a second a follower's front end and readers took 13 µs a command, against a budget of 6. The node serves a sixth of the writes and reads,
so that is 63 µs a request. Each read changed thread twice, and each batch of commits woke both I/O threads.

## Design

Connections belong to up to four *loops*, and a loop to whichever thread runs it. See `io_threads.h`.

| Running a read on its connection's thread | Verdict |
| --- | --- |
| Abort it at a page miss or a time limit, and repeat it in the pool | A block's statement cannot be repeated, and neither a RocksDB read nor one long function call can be aborted. |
| Only statements that were short before | A parameter can make any statement long. |
| **Run it, and let an idle thread take over the loops if it does not end** | Chosen. It needs no hook in the executor. Slow tasks may take 1% of the time; past that, all go to the pool. |

| Fewer active threads | Verdict |
| --- | --- |
| Move connections between threads | Callbacks in flight hold their thread's mailbox. |
| Sleep 300 µs between rounds | One run each: 11.1 µs with 2,400 wake-ups a second, against 10.6 with 3,100. Removed. |
| **One thread polls all loops, and hands over half when it is 70% busy** | Chosen. It adds one `ppoll` a round. |

## Results

Local `burst` runs of 4 s at 40,000 a second, three of each binary in turn, with 0.2 to 1.8 CPUs stolen. Node b2's `pgwire` and `read` threads, from `schedstat`:

| | µs a command | context switches a second |
| --- | --- | --- |
| before (35ebdcd) | 13.0; 13.3; 13.4 | 6,600; 5,700; 6,800 |
| shared loops and inline reads | 10.5; 9.7; 10.9 | 4,100; 4,800; 3,200 |
| and no coroutine frame for each message, and a cheaper `SET` | 10.2; 8.9; 10.4 | 4,100; 4,700; 4,100 |

**The budget of 6 µs is missed.** Sharing and inlining were not timed apart, nor was encoding a command with one allocation. The idle latency was not measured.

| In a profile, which inflates the first row | share |
| --- | ---: |
| `ppoll`, sleeping and `epoll_wait` | 21% |
| `send`, which on loopback includes the client's receive path | 19% |
| `recv` and its acknowledgements | 6% |
| executing reads | 13% |
| sessions, encoding and allocation: no function over 5% | 41% |

I had guessed that hand-offs were most of the cost. They were a fifth. The generator spreads a node's writes over eight connections, so nearly every command has a packet of its own each
way, and the kernel's part alone is near 5 µs.

## Blocks

`blocks` at 40,000 a second first gave a goodput of 1,500. More than 256 blocks were open at once, so each created and destroyed an SQLite connection, which kept the others open longer.
One local run of 4 to 5 s each, with other changes landing in between:

| | goodput at 25,000 | goodput at 40,000 |
| --- | --- | --- |
| before | | 1,500 |
| `BlockPermits` paces new connections, and they outlive the surge | 17,200, under `perf` | 31,700 |
| and a preempted task is not slow, and tasks past a round's time wait for the next | all; p99 43, 47 and 129 ms by site | 16,300 |

At 25,000 the last step removed the pool's 26 µs a command, and its threads' waits in run queues. At 40,000 it was worse in its one run, with 50,000 refusals against 4,000; I did not find out whether it is the cause.
**40,000 is not held.** A command takes six packets each way, and the generator's 146 µs for them would by itself need six CPUs. Conflicts were 0.3% of the commands in the first run, and none in the others.

## Connections

One local run of 4 s, with 1.5 CPUs stolen: p50 19.5 and **p99 94 ms** in the master's site, against a target of 30. Over all sites, the p99 was 133 ms in the step's first second and 59 to 70 after it.
In another run, under `perf`, the front end took 20 µs a command, 12% of it in OpenSSL. All clients had reconnected after 17 s, against a target of 10. Their login threads share six CPUs with the real-time
generator, whose part in that was not measured.
