# A bulk enqueue stopped other writes and reads

**Found by** the work in [client-isolation.md](../client-isolation.md), and repeated by an independent tester of the known issues (a model).

**Symptom.** On three nodes, one statement that queued 2,500,000 jobs stopped writes to another table for 3.7 s, and reads for 1.2 s.

**Causes.**

1. Entries are installed one at a time, first on the master and then on each follower. An installation copied and indexed every record.
2. A commit waited while more than two segments of the write buffer awaited their flush. One such entry is the size of eight, so the next commit waited for all of its flush.

**Fix.** From 100,000 record writes on, the thread that has executed the entry builds a segment for them, and the installation only links it. The limit on unflushed
segments leaves out one that exceeds it alone. The first scan of a segment holds the buffer's lock for 4,096 writes at a time.

| longest gap, at load averages of 30 to 70 on 32 cores | writes | reads |
| --- | --- | --- |
| 2,500,000 calls of `enqueue`, three runs | 0.2 s | 0.1 s |
| 1,500,000 in a block, one run | 0.2 s | 0.1 s |
| 1,500,000 calls of `enqueue_unique`, one run | 0.5 s | 0.1 s |

The master still reserves, validates and records each key, and logs each job's ID, in log order.

**Cost.** The write buffer can hold two more segments while it flushes a large entry. If a second large entry commits before that flush ends, commits wait for it.

**A regression**, found by an independent tester (a model): `backup --salvage` recounts an entry's jobs from its writes, and missed those of a prepared segment. The restored
`pending_job_count` became negative. It now counts both: `test_salvage_counts_the_jobs_of_a_bulk_enqueue`.

**Tests.** `test_commands_do_not_wait_for_the_flush_of_a_bulk_enqueue` in tests/cluster/test_record_store_stalls.py shows the second cause.
`test_follower_serves_while_a_bulk_enqueue_awaits_its_flush` in tests/cluster/test_commit_gaps.py shows it for a follower's clients. Both suspend the flush thread, and fail on 2843095.
An earlier version stopped that thread only when it opened a file, after it had stored the entry, and so passed on 2843095.
`test_follower_serves_during_a_bulk_enqueue` requires writes and reads while a command that has queued 300,000 jobs is still running.
The first cause shows only as time, which no test measures.
`RecordState.BulkWritesArePreparedBeforeTheirInstallation` and the record store's comparison with an ordered map check the new path's results.
`test_job_that_would_exceed_the_backlog_bound_fails` no longer tolerates 57P03.

**A third cause.** After 2,500,000 jobs were queued, reads at a follower once paused for 1.1 s. Eight further runs had 0.1 s, so that run was not explained by measurement. This cause fits it, and was shown with a suspended flush:
the jobs run while their own entry is being flushed, and their records pass the limit of two unflushed segments, which stops the apply. Faster jobs make that likelier. The master now starts no job while a full segment waits behind such an entry.
A follower that flushes much more slowly than the master can still pause. The test is `test_jobs_of_a_bulk_enqueue_do_not_stop_commands_during_its_flush`.
