# The thread sanitizer with SQLite built from source

Both suites passed whole in the [fifth attempt](#fifth-attempt), but [not since](#the-thread-sanitizer-at-2b78a81). In the first attempt parts of the thread sanitizer's suite ran, on a machine with a load average of 50 to 90.
SQLite used to be a system library without instrumentation. Building it from source exposed two races, and made its statements much slower.

| finding | cause | change |
| --- | --- | --- |
| a race in `pcache1Alloc` and `pcache1Free`, over 100 reports | With a custom page cache, SQLite updates its overflow statistics under a mutex that was never created. | `SQLITE_DISABLE_PAGECACHE_OVERFLOW_STATS`. The next 137 end-to-end tests passed without that report. |
| a race in `sqlite3_vfs_register` | Each connection copied the default VFS, whose link field another registration writes. | It is copied once. |
| 11 of the first 31 fault tests failed | Probably speed: most of them run millions of rows within a time limit. | The server links SQLite without instrumentation, and the unit tests keep it. Of seven of those tests that ran again, six passed. |
| reports of a `SIGSEGV` that a test had sent | The crash handler passes the signal on to the sanitizer's. | `handle_segv=0` |

## Second attempt, with both sanitizers

About 28 of the end-to-end files ran under each, at a load average of 115 to 150 on 32 cores. About 400 tests passed under each, and neither sanitizer reported anything.

- `KeyFilterReportsADamagedFirstBlockOfALaterTable`, which once failed after 379 s, passed alone in 1.8 s. That failure is unexplained.
- The long command of the crash tests met the 30 s limit. It now has fewer rows under sanitizers.

## Third attempt: the whole suite at fea05ab

Both ran at once, at a load average of up to 150 on 32 cores. Neither sanitizer reported anything.

| sanitizer | unit test programs | end-to-end tests | time of the latter |
| --- | --- | --- | --- |
| address and undefined behavior | 29 of 29 passed | 814 passed, 9 failed, 8 skipped | 25 min |
| thread | 16 of 16 passed | 808 passed, 16 failed, 7 skipped | 40 min |

The last column below is one further run, while the load average fell from about 45 to 7.

| test | sanitizer | failure | further run |
| --- | --- | --- | --- |
| `test_episodes`, all three | both | The recorder applied `->>` to TEXT, which the dialect now refuses, so no checker ran. | passed with the corrected recorder |
| `test_large_jobs_fail_while_compactions_lag`, both | both | A fault of the test; see below. | `[4]` failed again (address) |
| `test_large_failed_jobs_are_listed[150-4]` | thread | timeout of 300 s | not run |
| `test_temporary_files_are_limited` | thread | the default limit of 30 s, which the test now raises | passed |
| `test_random_transaction_control[9]` | thread | One `UPDATE` was refused with 57P03. The logs show no change of master, and the cause is unknown. | passed |
| `test_master_fails_between_announcement_and_entry` | address | The nodes were not all ready 60 s after the old master's restart. It was probably still replaying the long command. | passed, 48 s |
| `test_retry_joins_the_attempt_in_flight` | address | the default limit of 30 s | passed, 21 s |
| `test_goodput_returns_unaided_after_a_retry_storm` | both | Thread: nothing acknowledged late in the storm, at both rates. Address: 91 writes abandoned after it, at 1200/s. | passed |
| `test_many_clients_make_the_same_large_request[write_large_parameter]` | thread | The request after the concurrent ones did not succeed within 60 s. The cluster went through about 15 terms in 65 s, for an unknown reason. | passed, 14 s |
| `test_node_takes_a_snapshot_when_the_log_would_take_much_longer_to_replay` | both | timeout of 300 s in the initial writes | passed, 209 s (address) and 142 s |
| `test_writes_resume_when_a_site_installs_snapshots_after_the_masters_site_is_lost` | thread | timeout of 300 s | passed, 211 s |
| `test_node_behind_the_retained_log_gets_a_snapshot` | thread | timeout of 300 s | passed, 133 s |
| `test_follower_that_receives_faster_than_it_executes_stays_within_its_memory_limit` | thread | timeout of 300 s | passed in 214 s up to its memory check, which sanitizers skip |
| `test_one_transfer_suffices_when_it_outlasts_the_retained_log` | thread | timeout of 300 s | interrupted after 189 s, no result |

The compaction test suspended RocksDB's idle compaction threads inside `pthread_cond_wait`. The flush thread then blocked in `ThreadPoolImpl::Submit`, where glibc waits for signalled threads
to wake, and the apply and execute threads waited for RocksDB's mutex. The first guesses were wrong: a planned handover, then a leaked memory lease.
The test now stops each compaction thread when it next opens a file. Both cases pass under the address sanitizer, and still fail on 279b3df's peak memory.

## Fourth attempt

At c01ceb3, on an otherwise nearly idle machine, the address suite passed its 29 unit programs and 818 of 840 end-to-end tests, with 0 failures and no report, before I stopped it for lack of time.

## Fifth attempt

The runs shared 32 cores with each other and with builds, at a load average of 40 to 110. The final ones had a raised CPU priority, and ran `ctest` and `pytest` side by side with the Makefile's settings.
**No sanitizer reported anything in any run.** The tree is 35ebdcd with the fixes below, and none of the later speed work.

| sanitizer | unit test programs | end-to-end tests | time of the latter |
| --- | --- | --- | --- |
| thread | 16 of 16 | 834 passed, 8 skipped | 23 min |
| address and undefined behavior | 29 of 29 | 834 passed, 8 skipped | 14 min |

The thread run lacks the last fix of the product. Earlier runs, of which only one ran to its end, failed for these causes:

| test | cause | change |
| --- | --- | --- |
| all, by their slowness | `HeapReserve` took 23% of a node's CPU time: a sanitizer's allocator maps and unmaps each chunk. | product: no reserve without jemalloc |
| `test_goodput_returns_unaided_after_a_retry_storm[1200]` | Only completions started the write window, and a storm can make every write time out first. | product: [admission.md](admission.md#two-leaks-in-a-storm) |
| the same | While clients reconnected, whole pipelines passed as lone ones. | product: the same section |
| the same | It needs CPU time for 36,000 attempts a second. Three copies at once still failed with the first fix, also at two thirds of the rates, and one of three at a third. | It runs while no other test does. Its rates and assertions are unchanged. |
| `test_node_behind_the_retained_log_gets_a_snapshot`, twice | The source's last checkpoint was 10 MiB older than the master's, which had trimmed its log. The node needed a second snapshot. | product: a snapshot covers the source's commit index at its request |
| `test_one_transfer_suffices_when_it_outlasts_the_retained_log` | The writes outlasted the transfer, and not the reverse. | a quarter of the bandwidth under sanitizers |
| `test_node_that_is_far_behind_refuses_clients…` | The replay was so slow that the node rightly took an optional snapshot, whose restart closed the connection. | After a snapshot, the last query uses a new connection. |
| `test_every_answer_is_right_after_faults[crash-all]`, twice | It required a commit in the last phase, which is an unmeasured tail of 250 ms. | It requires one in the last measured phase, of 2 s. |
| `test_job_that_would_exceed_the_backlog_bound_fails` | A polling read got 57P03 while the node applied a million jobs. An earlier failure left no output. | The poll goes on after 57P03. |
| `test_node_is_replaced_by_snapshot_under_load` | No output was kept; presumably the 60 s of `add-node`. | Waits that only end a hung test are four times as long under sanitizers. |
| `test_absent_voter_keeps_a_write…` | A node's peer port was in use. The harness reserved it for TCP only, among the ephemeral ports. The other user was not identified. | Ports come from below that range. |

pytest-xdist 3.1 has no work stealing, and gave one worker dozens of consecutive slow tests. Each worker now holds two.

### After the speed work

At 7997af8, only parts ran. Under the thread sanitizer, the unit tests of execution, the front end and the transport passed, and so did 189 end-to-end tests from 15 files,
with the fault episodes. At 9194d78 the record store's 16 tests passed under the address sanitizer, and 8 of them under the thread sanitizer. There was no report.

## A second reading of changed tests

| change | verdict |
| --- | --- |
| compaction threads stop at their next `openat` (957d62c) | As strict: the assertions are the same, and only a compaction that has opened all its files can finish. Nothing asserts that a thread did stop. |
| fewer rows in `run_long` under sanitizers | As strict: the tests wait for the crash, so a command that is too short fails them. |
| longer timeouts in `sort_rows` and `test_temporary_files_are_limited` | As strict: both check limits of memory or space, with the error's text. |
| `test_resource_limits.py` and `test_long_commands.py` for the dialect (d89a4a1) | As strict. The JSON case gained a control, which shows that the document itself fits. |
| 15 instead of 20 million rows in `test_node_that_missed_the_announcement…` | The same assertions. With either count, nothing asserts that the node was 2 s behind. |
| the simulator's 2 s check waits for delayed messages | Narrower, and right: a message that is 3 s late is a fault in progress. The 10 s check still covers that period. |
| the differential test's share of agreement, from a fifth to a tenth | **Weaker** for 13 of 14 subjects without need. It is a fifth again, except for JSON. |

## Open

- A pass at a lower load does not prove that load caused the failure. That matters most for the 57P03 and for `write_large_parameter`.
- Compaction threads have a low CPU priority. One that is starved may delay the flush thread, and so all writes, as the suspended ones did. This has not been measured.
- Two reports of the first attempt name SQLite's `unixOpen`. Their stacks were not read. The server's SQLite is no longer instrumented, so it will not report them again.

## The end-to-end tests under the address sanitizer, at b885125

No report from it or from the undefined-behavior sanitizer; 1,186 tests passed and two failed, on a saturated machine.

- `test_plans_of_idle_connections_are_released` read a gauge that `MemoryGuard` sets, which does not run without jemalloc. It is now skipped under sanitizers.
- `test_snapshot_over_a_narrow_link_ends_under_steady_writes` read from c1 as soon as that was healthy, and got the documented 57P03 of a node that is behind. It now writes until c1 is also within 100 entries, and then compares as before. A second reader (a model) rejected a first version that let c1 catch up without load.

## The cluster, backup and history tests under the thread sanitizer, at 2494a57

No report; 809 tests passed and one failed, on a saturated machine. In `test_large_writes_never_overflow_the_link_to_the_master`, b1 answered nothing for 15 s while it took 40 writes
of 16 MiB. a1 lost its quorum, and a write got 40003. The network thread was [copying the writes](bugs/large-writes-block-heartbeats.md).

## The thread sanitizer at 2b78a81

1,578 tests passed and four failed, on a shared machine. The output has no report of the sanitizer. **None of the four is fixed.** The causes come from the run's output alone; none was reproduced.

| test | observed | probable cause |
| --- | --- | --- |
| `test_slow_follower_keeps_every_node_within_its_memory_limit` | A login in `Load`'s final comparison got 57P03. c1 had just restarted to install an optional snapshot. | The comparison raced with that restart. |
| `test_job_that_crashes_every_follower_does_not_block_the_log` | Both followers ended on the test's `SIGSEGV` during their replay at startup, so the quorum was lost. c1 had just crashed at indexes 1384, 1294 and 998. | The test signals a thread after 0.3 s of uninterrupted CPU time, which a replay of short entries reaches under the sanitizer. The last signals arrived outside a command. |
| `test_job_is_announced_again_after_its_followers_restart`, `test_handover_leaves_an_announced_job_to_the_successor` | No announcement in 1,200 s, before any fault. | 25 million rows exceed a job's 30 s limit. The job's state was not recorded. |

Two tests failed in an earlier run, passed in this one, and are unexplained: `test_follower_that_keeps_crashing_on_an_entry_takes_a_snapshot` (no snapshot in 240 s)
and `test_follower_whose_temporary_file_fails_retries_the_command` (57P03 at login). It is also unexplained why `test_timeout_stops_slow_function_calls[many_calls]` took 990 s to pass.

## The address sanitizer on the direct path and the new joins

A build of aa02623e with the address and undefined-behavior sanitizers gave two kinds of report within 200 tests. `join-skips-failed-keys.patch` read the first table of a query that has none,
and the direct path added a cursor offset to an operand of 2³¹ − 1 that was no cursor. Neither result was used. With both fixed, 899 tests of the differential, backup, driver and cluster suites passed with no report.
The run was then stopped for lack of CPU time, early in the cluster suite.

## Both sanitizers before 0.4.0

Both runs shared a saturated machine, and were stopped to free it. Neither sanitizer reported anything. No unit test ran under them.

| sanitizer | commit | end-to-end tests, in the order of the cluster suite | failures |
| --- | --- | --- | --- |
| thread | fa7157fa | about 75 passed | Three, whose output was lost: the computed preload's outage, the replaced password, and the interleaved blocks. |
| address and undefined behavior | 217a67f6 | 744 passed | One was [a bug](bugs/renamed-column-becomes-parameter.md). In the other, a large `COPY` left a gap in its serial keys. |

That gap is allowed. A step that takes 20 ms of CPU time probably ran again as a long command, and drew new keys. The tests that expect no gap then passed 36 of 36 runs without a sanitizer.
The thread sanitizer's run cost more than it showed: it starved the other builds on that machine, and passed five tests a minute.
