# Compactions were suspected of delaying a stop and of stalling writes

**Found by** a developer (a model), by reading: see [review.md](../review.md) and [thread-sanitizer.md](../thread-sanitizer.md). An independent tester (a model) could not reproduce either, and no code has changed.

| suspicion | result |
| --- | --- |
| `~RequestReclaimer` waits for a compaction, and so would `SIGTERM`. | `serve` exits without destructors. With reads of tables delayed by 300 ms, a stop took 1.1 s, and 8.1 s in the tester's run. With only a compaction hung, a stop still completes its checkpoint. |
| A compaction thread, at nice level 19, starves while others wait for it. | On one CPU beside 15 busy loops, 281 tables piled up. The longest gap in 24,834 writes was 0.1 s, and a stop took 2.8 s. |

Such a thread can in principle be preempted while it holds RocksDB's mutex. No run has shown a stall from that.

**Tests.** `test_hung_merge_delays_neither_writes_nor_a_stop` in tests/cluster/test_record_store_stalls.py and
`test_writes_go_on_while_a_compaction_is_suspended` in tests/cluster/test_commit_gaps.py replace an expected failure that passed. The first requires the stop to end while a merge of request IDs hangs.
The second suspends a compaction, and requires 300 MB of further recorded results meanwhile.
`test_writes_go_on_while_compactions_lack_cpu_time` starves the compaction threads beside busy loops, and requires writes until 50 tables have piled up. It meets a preemption inside the mutex only by chance.

`test_large_jobs_fail_while_compactions_lag` timed out in 2 of 25 runs. It stopped a compaction at its first `open`, inside one of the 128 mutexes of RocksDB's table cache, and a flush whose table shared that mutex then waited too.
It now stops the compaction when that creates its output, and passed 33 runs. A real `open` that hangs can still stop flushes in this way.
