# The thread sanitizer with SQLite built from source

`make sanitize-thread` has still not passed in one piece. In the first attempt parts of it ran, on a machine with a load average of 50 to 90.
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

## Open

- The rows above without a result have not passed under the thread sanitizer, nor have both cases of the corrected compaction test.
- A pass at a lower load does not prove that load caused the failure. That matters most for the 57P03 and for `write_large_parameter`.
- Compaction threads have a low CPU priority. One that is starved may delay the flush thread, and so all writes, as the suspended ones did. This has not been measured.
- Two reports of the first attempt name SQLite's `unixOpen`. Their stacks were not read. The server's SQLite is no longer instrumented, so it will not report them again.
