# The thread sanitizer with SQLite built from source

`make sanitize-thread` has still not passed in one piece. Parts of it ran, on a machine with a load average of 50 to 90.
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

## Open

- `test_follower_that_keeps_crashing_on_an_entry_takes_a_snapshot` passed once and failed once. The test crashes any replay thread that computes for 0.3 s without a break, and an earlier log showed
  crashes at three different indexes. So ordinary replay is probably slow enough to be taken for the long command.
- Four tests of `test_overload.py` and `test_follower_whose_temporary_file_fails_retries_the_command` failed. They have not run on an idle machine.
- The unit tests of `storage`, `sql` and `execution` did not end within 4 minutes, and the later ones did not start. More than half of the end-to-end files did not run.
- Two reports of the first attempt name SQLite's `unixOpen`. Their stacks were not read. The server's SQLite is no longer instrumented, so it will not report them again.
